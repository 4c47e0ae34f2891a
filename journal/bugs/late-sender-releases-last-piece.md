# A sender that missed three losses of the log released its piece without a file (open)

**Found by.** A sweep of `recovery-extents`: seed 81003216. It also fails at `f357b9e7`.

**Symptom.** A frame is saved just before all replicas, its receiver and two of its three senders fail. The log is lost three times, and the receiver
loses its disk. The two senders return, report the frame as `unknown`, and release its pieces without [a file](absent-sender-and-receiver.md).

**Cause.** Not traced further. No node that is left knows of the save.

**Test.** `simulation_known_issue_late_sender_releases_the_last_piece`.
