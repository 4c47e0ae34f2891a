# A sender can be excluded while all data links are down (open)

**Found by:** An independent tester, a model.

**How it showed:** With paced frames, one sender's data link failed, and those of all others 1.2 to 2.3 s later. In 5 of
15 runs a sender was excluded, once one without an earlier fault. Release 0.2.0 excluded none in 3 runs.

**Cause:** By reading: the arrivals that show [a minority's cut](bug-paced-cut-sender-not-excluded.md) have no age
limit, so they still count in the shared fault.

**Fix:** Not attempted.

**Tests:** `KnownIssueSharedCutAfterASingleOneExcludesASender` is an expected failure.
