# The events of a sender's last iteration wake no producer

**Found by.** An independent tester, a model.

**Symptom.** If a release arrives together with SIGTERM, the event is in the buffer, but the event descriptor
does not become readable. A readout without a timeout waits until the sender starts again.

**Cause.** `SenderNode::run_until_stopped` calls `notify_producer` before `run_once`, which writes the
events, and not after its loop.
Release 0.2.0 has it too.

**Fix.** The destructor of `PieceStore` signals the remaining events, which also covers the exit of a
superseded sender and an exception. It has no cost.

**Test.** `test_event_just_before_sigterm_wakes_the_producer`.
