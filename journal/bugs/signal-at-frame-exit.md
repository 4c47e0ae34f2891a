# A signal at the end of `with frame` left the frame held

**Found.** An independent tester, a model, let a timer's handler raise during a NumPy operator that was
the block's last statement. The frame was neither released nor abandoned after 15 s.

**Cause.** Python ran the handler at the first instruction of `__exit__`, and the loop variable kept the
lease.

**Fix.** The bound `__exit__` is an object that only the `with` statement refers to. Its finalizer runs
no Python code, and abandons the frame if it is still held.

**Cost.** One more object for each block. A `contextlib.ExitStack` calls `__exit__` from its own Python
code, and is not covered.

**Tests.** `test_no_interruption_at_the_end_of_a_with_block_leaves_the_frame_held` in
`tests/clients/test_client_processes.py`.
