# SIGTERM just after a deletion of `pieces.buffer` loses the held pieces

**Found by.** An independent tester, a model.

**Symptom.** After `rm pieces.buffer` and SIGTERM within 0.1 s, the sender exits with 0 and does not restore
the file. The next producer inherits no piece and gets no release, and saved frames lose the copy on that
sender. With 0.5 s between the two, all pieces are kept. The manual excepts only a deletion while no sender
runs.

**Cause.** `SenderNode::run_until_stopped` checks its files every 0.1 s, and not when a signal ends its loop.

**Status.** Open. Release 0.2.0 has it too.

**Test.** `test_sender_restores_a_buffer_that_was_deleted_just_before_sigterm`.
