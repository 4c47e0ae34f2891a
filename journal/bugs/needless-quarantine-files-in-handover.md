# A handover leaves quarantine files of reconstructed frames (open)

**Found by.** An independent tester, a model.

**Symptom.** A superseded process wrote all 20 of its slots to files when a recovery was forced, although the new owner had fetched them. Another wrote up to 28
when it was retired a second time while its spare slots were still claimed. No frame is lost, but `tfb replay` of that directory repeats them.

**Cause.** A superseded process makes no claim, so it cannot learn that a frame which the reply omits was released, and not lost. There is no test.
