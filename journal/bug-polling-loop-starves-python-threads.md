# A polling loop starves the other threads of a Python client (open)

**Found by:** an independent tester, a model. It is a regression of [keeping the GIL](bug-garbage-collector-races-with-producer.md).

**How it showed:** One thread of a readout read a piece from a device process every 2.8 ms, with a round trip of 0.3 ms. The main thread
owned the producer, published those pieces, and called `poll_events` without sleeping. The readout fell over 1.7 s behind, and 371 and 1,679
of 2,500 frames were dropped as `missing_piece`. Release 0.2.0 dropped none, nor did the same loop with a sleep of 0.2 ms.
A build shared the CPUs in these runs.

**Cause:** `tfb_poll_event` and `tfb_acquire_frame` now keep the GIL, so such a loop never releases it. After each blocking call, another
thread waits for the interpreter's switch interval of 5 ms, which is longer than a frame.

**Fix:** Not attempted. `poll_events` and `acquire_frame(0)` could release the GIL outside the native call when they have no result.

**Test:** `test_polling_loop_lets_another_thread_run`, a strict expected failure. Two cases of
`test_no_other_thread_runs_during_a_call_that_shares_state_with_a_finalizer` require the opposite of the same Python calls; a fix must narrow
that test to the native functions.
