tfb_add_program(tfb-path-emulator main.cpp tfb_base)
