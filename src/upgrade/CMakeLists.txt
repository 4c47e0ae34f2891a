# The sources in state/ are methods of Transition, so they are part of tfb_scheduler.
tfb_add_library(upgrade tfb_protocol)
