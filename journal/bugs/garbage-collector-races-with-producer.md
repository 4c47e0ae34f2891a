# Python's garbage collector cancels a loan in another thread

**Found by:** an independent tester, a model.

**How it showed:** A readout used its producer in one thread, and dropped unpublished loans that a stored exception kept in
a reference cycle. Another thread used no client. In a tight loop, 4 of 5 runs of 30 s ended with SIGSEGV or a corrupt heap,
three within 1.2 s. Without the cycle neither of two did. Release 0.2.0 crashes too. By reading, dropped frames have the
same race; 30 s of that gave no crash.

**Cause:** The collector runs `_Owner.__del__` in whichever thread allocates, and `ctypes.CDLL` releases the GIL. So
`tfb_cancel_loan` and `tfb_loan_buffer` change the maps of one producer at once.

**Fix:** The eight native functions that use the loan allocator or a consumer's held frames keep the GIL. None of them waits.
The calls that wait or prefault use none of that state, and still release it.

**Rejected, by reading:** A mutex in each handle can be inherited locked by a forked child, whose finalizers would then hang.
A queue for the client's next call would delay the abandonment of an idle worker's frame, against CL12.

**Cost and limits:** Other Python threads do not run during those calls. With a buffer on a stalled disk, they wait for
the write of an acquisition or release. An interpreter without a GIL still has the race.

**Tests:** `test_no_other_thread_runs_during_a_call_that_shares_state_with_a_finalizer`, and the race itself in
`test_garbage_collection_in_another_thread_does_not_crash_a_producer`. The first disables the release of the GIL after a refused call, and
cannot repeat an abandonment fast enough. `test_explicit_and_collected_abandonments_keep_the_gil` and `test_collected_loan_is_cancelled_with_the_gil`
disable nothing and need no second thread: at each native call, also from a finalizer, they call `PyGILState_Check` through that function's `ctypes` type.
