# SIGTERM just after a deletion of `pieces.buffer` loses the held pieces

**Found by.** An independent tester, a model.

**Symptom.** After `rm pieces.buffer` and SIGTERM within 0.1 s, the sender exits with 0 and does not restore
the file. The next producer inherits no piece and gets no release, and saved frames lose the copy on that
sender. With 0.5 s between the two, all pieces are kept. The manual excepts only a deletion while no sender
runs.

**Cause.** `SenderNode::run_until_stopped` checks its files every 0.1 s, and not when a signal ends its loop.
Release 0.2.0 has it too.

**Fix.** The sender checks once more after its loop, and restores the files. A SIGTERM during an ordinary
restoration was lost too, so that the sender ran on for 5 s and exited with 1: a new `StopSignal` now inherits it
(`test_sender_obeys_a_sigterm_during_the_restoration_of_its_buffer`).

**Cost.** Such an exit takes 0.1 s and the copy longer. If that exceeds the exit timeout of 5 s, the sender exits
with 1 and the pieces are lost, as after SIGKILL. To wipe a sender, delete its directory after its exit.

**Test.** `test_sender_restores_a_buffer_that_was_deleted_just_before_sigterm`.
