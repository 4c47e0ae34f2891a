# A frame in an `ExitStack` was abandoned while in use

**Found by:** An independent tester, a model.

**How it showed:** A worker listed a frame's members, as a debugger does, entered the frame into an `ExitStack`, and
dropped the list. The frame was offered again while the worker still used it. 0.2.0 kept it.

**Cause:** `__enter__` armed the [finalizer](bug-signal-at-frame-exit.md) of the latest bound `__exit__`, which here
belonged to the list and not to a `with` statement.

**Fix:** Only the bound `__enter__` arms it. An `ExitStack` calls the function of the class.

**Cost:** One more Python call for each block.

**Open:** After such a listing, a direct call of `frame.__enter__()` makes the same calls as a `with` statement, so dropping the
list still abandons the frame. `test_manual_enter_keeps_a_frame_whose_members_a_debugger_has_listed` is an expected failure.

**Tests:** `test_exit_stack_keeps_a_frame_whose_members_a_debugger_has_listed`.
