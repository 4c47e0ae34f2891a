find_package(Threads REQUIRED)
tfb_add_library(consensus tfb_base tfb_protocol ${raft_ARCHIVE} Threads::Threads)
