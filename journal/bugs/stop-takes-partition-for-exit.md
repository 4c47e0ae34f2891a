# A stop took senders that were cut off for exited ones

Found by an independent tester, a model, in the first fixes of run control. Their frames were left out of a
clean report.

**Cause.** Their connections had timed out, and a closed connection counted as an exit.

**Fix.** Only a connection that closes right after a status does.

**Test.** `CommandEvidenceTest.StopOfARunWhoseSendersStaySilentNeedsAnOption`.
