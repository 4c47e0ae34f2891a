# A replay failed a healthy frame with its batch

**Found by:** A model, as a further case of [frames that fail with their batch](healthy-frame-fails-in-batch.md).

**How it showed:** A worker exited three times with a healthy and a corrupt frame, and `tfb replay` counted both as failed.

**Cause:** The replay had its own count of deliveries.

**Fix:** It runs a receiver's logic, through `StandaloneReceiver`.

**Cost:** A redelivery waits for a worker and then 0.5 s, as on a receiver.

**Tests:** `test_replay_does_not_fail_a_healthy_frame_with_its_batch`.
