# A signal handler's exception ended a Python consumer's iterator

**Found by:** A fixer, a model, from an unverified lead.

**How it showed:** After the exception, the iterator yielded no more frames. It also kept holding a frame that the worker had dropped.

**Cause:** The iterator was a generator, which ends at any exception and refers to its last frame.

**Fix:** The iterator is a class that refers only to its consumer, [until that fails](iterator-keeps-deleted-buffer.md).

**Cost and limits:** The iterator no longer has the undocumented methods of a generator.

**Tests:** `test_interrupted_iterator_continues_with_the_same_frame`, `test_iterator_does_not_hold_a_frame_that_the_worker_has_dropped`.
