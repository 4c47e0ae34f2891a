# A traceback kept a closed producer's buffer open

**Found by.** An independent tester, a model.

**Symptom.** A Python readout that closed and reopened its producer in an `except` block got "another producer", or kept
the space of a deleted buffer, so that its sender could not start.

**Cause.** A local variable of `publish_loan` referred to the buffer, and the exception's traceback to that variable.

**Fix.** `publish_loan`, `loan_buffer` and the end of a frame's lease leave no such variable.

**Test.** `test_producer_closes_while_the_traceback_of_its_error_exists`.
