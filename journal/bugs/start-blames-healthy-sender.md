# A refused `run start` named a healthy sender

**Found by:** An independent tester, a model.

**How it showed:** A receiver had started while a sender was down, and then died. Long after the sender's return, the
refusal said that one receiver could not reach it.

**Cause:** It read the last report of a receiver that was down.

**Fix:** Only receivers that are up count.

**Cost:** None.

**Tests:** `LargeFarmTestsEveryPathOnlyAfterAGroupHasFailed`.
