# A resize crashed workers

**Found.** An independent tester, a model, read a NumPy array of a released frame after a resize
(SIGSEGV), and called `get_region` while the new buffer was absent (`std::terminate`).

**Cause.** The consumer unmapped the old file under the array. `tfb_get_consumer_region` let an
exception pass.

**Fix.** The old range is replaced by read-only anonymous memory until the consumer ends: the file's
space is free, and a view reads zeros. `tfb_map_consumer_region` returns a status,
`tfb_get_consumer_region` returns NULL, and Python waits for its `timeout_s` and raises
`TimeoutError`, in `prefault_region` too.

**Rejected.** Keeping the old mapping keeps its space, and so can keep the receiver from starting.

**Cost.** The address space of one buffer for each resize, and one more C function.

**Tests.** `tests/unit/client/buffer_replacement_test.cpp`, and
`tests/cluster/clients/test_buffer_replacement.py`.
