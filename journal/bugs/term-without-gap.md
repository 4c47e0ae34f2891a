# One term after a restoration skipped no positions

**Found by:** An independent tester, a model.

**How it showed:** All replicas were restored from copies twice. The first restoration left the positions in the upper half of
term 53's range, and both logs that continued the second copy began term 53. A late receiver took the new log for its own,
and deleted its 6 saved frames, in 3 of 3 runs. Release 0.2.0 loses them too.

**Cause:** `BeginTerm` moved its gap to the upper half only if the positions were beyond the term's range, not within it.

**Fix:** It does so in both cases.

**Tests:** `EveryTermAfterARestorationHasAGap`.
