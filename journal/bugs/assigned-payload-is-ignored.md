# `loan.payload = data` published the loan's old bytes

**Found by.** An independent tester, a model.

**Symptom.** As a lead from reading the code.

**Cause.** The assignment replaced the view, not the memory.

**Fix.** It raises `AttributeError`, unless the new value is a view of the loan's start.

**Test.** `test_payload_of_a_loan_cannot_be_replaced`.
