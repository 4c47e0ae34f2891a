# A polling loop starves the other threads of a Python client

**Found by:** an independent tester, a model. It is a regression of [keeping the GIL](garbage-collector-races-with-producer.md).

**How it showed:** One thread of a readout read a piece from a device process every 2.8 ms, with a round trip of 0.3 ms. The main thread
owned the producer, published those pieces, and called `poll_events` without sleeping. The readout fell over 1.7 s behind, and 371 and 1,679
of 2,500 frames were dropped as `missing_piece`. Release 0.2.0 dropped none, nor did the same loop with a sleep of 0.2 ms.
A build shared the CPUs in these runs.

**Cause:** `tfb_poll_event` and `tfb_acquire_frame` now keep the GIL, so such a loop never releases it. After each blocking call, another
thread waits for the interpreter's switch interval of 5 ms, which is longer than a frame.

**Fix:** `check_status` releases the GIL once after each empty or refused call, by calling a native function that has no effect and uses
no client's state. The eight functions still keep the GIL while they run.

**Cost:** One more `ctypes` call for each such result. A loop whose calls all succeed still yields only at the switch interval.

**Test:** `test_polling_loop_lets_another_thread_run`. `test_no_other_thread_runs_during_a_call_that_shares_state_with_a_finalizer` now
disables that one release, so it still fails at any other.
