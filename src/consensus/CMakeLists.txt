find_library(RAFT_LIBRARY libraft.a REQUIRED)
find_package(Threads REQUIRED)
tfb_add_library(consensus tfb_base tfb_protocol ${RAFT_LIBRARY} Threads::Threads)
