# A stop lost the pieces of a large deleted buffer

**Found by.** An independent tester, a model.

**Symptom.** A sender held 8 GB of saved pieces, their only copies, in a deleted `pieces.buffer`. After SIGTERM it exited with status 1 after 5.0 s,
in the middle of the [restoration](deleted-buffer-without-spare-space.md), and all 3,999 frames were lost.

**Cause.** The exit timeout, which ends a node that hangs on its disk, also applied to the restoration. A deleted file ends with its process.

**Fix.** `ExitTimeoutSuspension` covers the restoration, and the timeout begins again after it. The reservation of a buffer is repeated after a signal,
which interrupts it on tmpfs. The systemd units wait 15 minutes for a stop instead of 90 s.

**Cost.** A sender whose restoration hangs on a disk needs SIGKILL.

**Test.** `test_stop_completes_a_restoration_that_outlasts_the_exit_timeout`.
