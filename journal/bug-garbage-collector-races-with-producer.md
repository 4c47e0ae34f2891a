# Python's garbage collector cancels a loan in another thread (open)

**Found by:** an independent tester, a model.

**How it showed:** A readout used its producer in one thread, and dropped unpublished loans that a stored exception kept in
a reference cycle. Another thread used no client. In a tight loop, 4 of 5 runs of 30 s ended with SIGSEGV or a corrupt heap,
three within 1.2 s. Without the cycle neither of two did. Release 0.2.0 crashes too. By reading, dropped frames have the
same race; 30 s of that gave no crash.

**Cause:** The collector runs `_Owner.__del__` in whichever thread allocates, and `ctypes.CDLL` releases the GIL. So
`tfb_cancel_loan` and `tfb_loan_buffer` change the maps of one producer at once.

**Fix:** Not attempted. A finalizer could queue the loan or frame for the next call of its client, or the calls that never
block could keep the GIL.

**Test:** `test_garbage_collection_in_another_thread_does_not_crash_a_producer` (expected failure; a race, so not strict).
