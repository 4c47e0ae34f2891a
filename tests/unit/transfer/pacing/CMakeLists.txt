tfb_add_test(pacing tfb_pacing)
