# A retired job deleted a last copy when a recovery had lost its frame

**Found by.** A sweep of the simulator's `recovery-jobs` profile: seed 71000778.

**Symptom.** A job was cut off and retired, and the frame's holders were preempted. The job returned and kept its slot for the handover. The senders
then lost their disks, and a forced recovery lost the frame. The job deleted its slot.

**Cause.** A superseded process takes no further view, so it did not learn of the loss. The handover's reply omitted the frame, like a released one.

**Fix.** The reply has the position of the latest loss. If that follows the process's last view, each slot that the reply omits becomes a file.

**Cost.** After such a recovery, it also writes the frames that their owner has fetched. The simulator's checker no longer requires the adoption of
a superseded process's slot in a history with lost decisions: that process can make no claim.

**Tests.** `ReceiverClaimsTest.SupersededProcessWritesItsCopyIfALaterRecoveryHasLostTheFrame` and `simulation_retired_job_with_a_last_copy_in_a_recovery`.
