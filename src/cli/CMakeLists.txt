tfb_add_library(cli tfb_scheduler_node tfb_sender_node tfb_receiver_node tfb_preflight tfb_operator
  tfb_api tfb_replay)
tfb_add_program(tfb main.cpp tfb_cli)
target_compile_definitions(tfb PRIVATE TFB_VERSION="${PROJECT_VERSION}")
