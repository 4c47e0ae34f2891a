tfb_add_library(ledger tfb_protocol tfb_base)
