# A healthy frame failed when a supervisor cancelled it

**Found by:** An independent tester, a model.

**How it showed:** A corrupt frame ended its thread, and a supervisor then cancelled the other threads. A healthy frame
with its last delivery ended `failed` if the supervisor started new threads, or if the receiver restarted meanwhile.

**Cause:** A new consumer counted as [evidence](loss-attribution.md) that the cancelled worker had continued. A restarted
receiver had forgotten which processes had lost a frame.

**Fix:** A new consumer is evidence only if it abandons the same frame again. A starting receiver reads the processes from the slot headers, and does not take
the loss of a delivery that began before its start as proof.

**Cost:** A corrupt frame that a worker holds during a restart can get one more delivery.

**Tests:** `RestartedReceiverKnowsThatAProcessMayBeExiting` and `AbandonmentIsARepeatUnlessTheProcessMayBeAbandoningEveryFrame`
in `tests/unit/client/worker_process_test.cpp`.
