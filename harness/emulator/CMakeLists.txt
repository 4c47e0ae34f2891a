tfb_add_library(emulator tfb_client)
target_include_directories(tfb_emulator PUBLIC ${PROJECT_SOURCE_DIR}/harness)
tfb_add_program(tfb-readout-emulator readout_main.cpp tfb_emulator)
tfb_add_program(tfb-reconstruction-emulator reconstruction_main.cpp tfb_emulator)
