# A frame in an `ExitStack` was abandoned while in use

**Found by:** An independent tester, a model.

**How it showed:** A worker listed a frame's members, as a debugger does, entered the frame into an `ExitStack`, and
dropped the list. The frame was offered again while the worker still used it. 0.2.0 kept it.

**Cause:** `__enter__` armed the [finalizer](signal-at-frame-exit.md) of the latest bound `__exit__`, which here
belonged to the list and not to a `with` statement.

**Fix:** Only the bound `__enter__` arms it. An `ExitStack` calls the function of the class. A direct call of
`frame.__enter__()` still armed it, so the look-up of `__exit__` must now also come from the same line of the same code.
The order of the two look-ups would have been simpler evidence, but it is an implementation detail of the interpreter.
A first version raised an error if native code made the calls, which has no caller on the stack.

**Cost:** Three more Python calls for each block.

**Tests:** `test_exit_stack_keeps_a_frame_whose_members_a_debugger_has_listed` and
`test_manual_enter_keeps_a_frame_whose_members_a_debugger_has_listed`.
