# A signal handler's exception after `next(frames)` abandoned the frame (open for other results)

**Found by:** An independent tester, a model.

**How it showed:** With a raising timer every 61 µs, about 1,100 of 19,500 frames were delivered again, and 4 or 5 healthy ones
ended `failed`. `for` loops gave none, and `acquire_frame` none from Python 3.11 on.

**Cause:** CPython runs pending handlers after the builtin `next` has returned, and before it stores the result. Before 3.11 it does so after
any call. The frame is then destroyed.

**Fix:** A frame knows the caller's instruction that has acquired it. If it is destroyed during that instruction, and none of its fields has been
read, its lease goes back to the consumer, whose next call returns it. The finalizer consists of native calls, so no handler interrupts it.

| Rejected | Why |
|---|---|
| Keep every frame that is destroyed unread | The manual says that destroying a frame loses its delivery, and other workers would wait for it. |
| Test only the instruction | `filter(function, frames)` destroys frames during it, and would get the same one without end. |

**Cost:** A second tester found that `dir` and `vars` lacked the fields of an unread frame. `dir` has them again (`test_unread_frame_lists_its_fields`), and `vars`
is an upgrade step. A frame that `itertools.islice` discards unread is the next one that it gets.
The finalizer also printed an error at the exit, until an exit handler disabled it (`test_exit_with_an_unread_frame_prints_nothing`).

**Open:** A `RunEnd`, a loan, a producer's list of events and a reply are plain values. The library cannot see whether they were read, and a
repeated event would free a buffer twice. They are still lost in that interval.

**Tests:** `test_signal_before_the_assignment_of_a_frame_causes_no_redelivery` uses real signals, and
`test_interruption_after_the_builtin_next_causes_no_redelivery` is deterministic. `test_frame_that_the_worker_drops_is_abandoned` covers both
rejected options. `test_signal_before_the_assignment_of_a_run_end_does_not_lose_it` is expected to fail.
