tfb_add_library(node tfb_config tfb_base tfb_metrics)
