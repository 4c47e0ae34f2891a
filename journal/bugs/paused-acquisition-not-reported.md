# A worker that is paused inside `acquire_frame` is not reported as hung

**Found by:** an independent tester, a model.

**How it showed:** SIGSTOP reached one of two workers of a receiver just after it had locked a slot. The window is a few
system calls, so `strace` timed the signal. The other worker could not acquire that frame. After 26 s, with a worker timeout
of 5 s, `status` listed the frame as waiting, but it and `diagnose` named no hung worker, and `retire` refused the receiver,
against BK6 and OP11. The same signal two writes later was reported. Release 0.2.0 does the same.

**Cause:** `FrameStore::get_worker_status` takes a slot for an open offer until its delivery count rises, without testing
its lock. Each delivery to the other worker resets the offer time in `WorkerWatchdog`. By reading, a pause between the
release flag and the unlock blocks the next frame of that slot in the same way.

**Fix:** An offered slot that a worker has locked counts as held, which covers both pauses. Such a lock can end without a
delivery, so `WorkerWatchdog` now forgets the acquisition time of a slot that is no longer held. Otherwise it would report
the next worker of that frame as hung at once.

**Cost and limits:** One `fcntl` call for each open offer at each poll of the workers. The process id is `null` if the pause
falls between the slot's lock and the process lock.

**Tests:** `test_worker_that_is_paused_inside_acquire_frame_is_reported_as_hung`, `OfferedSlotCountsAsHeldWhileItIsLocked`,
`LockThatEndsWithoutADeliveryAddsNothingToTheNextHoldDuration`.
