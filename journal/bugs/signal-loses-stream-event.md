# A signal handler's exception lost events of a stream

**Found by.** An independent tester, a model.

**Symptom.** Events were skipped, or the next `read_event` raised `KeyError`.

**Cause.** The exception left the response partly consumed.

**Fix.** A thread reads one message per request, and Python runs no handler there. Reconnecting after each exception was
rejected: a timer that is faster than a connection would prevent all progress.

**Cost.** One thread per stream.

**Tests.** `test_no_interruption_loses_a_record_or_an_event`.
