# Closing a Python client in a signal handler could crash it

**Found by.** An independent tester, a model.

**Symptom.** As a lead from reading the code; the test then crashed with SIGSEGV.

**Cause.** A call passed the bare pointer, which `close` set to NULL if the handler ran just before the native call.

**Fix.** A call passes the handle, which keeps the buffer open until it returns.

**Test.** `test_producer_that_is_closed_during_a_call_stays_open_until_its_end`.
