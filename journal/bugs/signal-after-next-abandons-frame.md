# A signal handler's exception after `next(frames)` abandons the frame (open)

**Found by:** An independent tester, a model.

**How it showed:** With a raising timer every 61 µs, about 1,100 of 19,500 frames were delivered again, and 4 or 5 healthy ones
ended `failed`. `acquire_frame` and `for` loops gave none.

**Cause:** CPython runs pending handlers after the builtin `next` has returned, and before it stores the result. The frame is then destroyed.

**Fix:** Not attempted. The library has returned by then, so it sees only a worker that has dropped its frame.

**Tests:** `test_interruption_after_the_builtin_next_causes_a_marked_redelivery` shows the present behaviour. There is no expected failure.
