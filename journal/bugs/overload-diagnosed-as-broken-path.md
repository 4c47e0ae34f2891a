# `diagnose` named healthy paths as broken in an overload

**Closed in 0.4.0:** see [drop attribution](../drop-attribution.md). What follows is the earlier state.

**Found by:** An independent tester, a model.

**How it showed:** While overloaded links dropped frames as `no_bandwidth`, a second finding named healthy senders and
receivers with `broken_path`, as in release 0.2.0.

**Cause:** Every retry for a missing piece counted as a broken path, and a full queue loses packets of any sender.

**Fix:** Such a retry within 2.5 s of a `no_bandwidth` drop belongs to that drop's finding, unless a receiver has lost
its connection to the sender or a frame has timed out for it.

**Cost:** During an overload, a cut that heals before a connection fails has no finding of its own.

**Tests:** `RetriesInAnOverloadAreNoBrokenPath` and `AnOverloadDoesNotHideABrokenPath`.

**Open:** Another tester, a model, limited one sender's link to 70% of its load. That sender also had a `broken_path` finding in 3 of
3 runs: its first retries came over 3 s before the first drop, and receivers replaced its connections. The ledger has the same records
for a link that is cut at intervals.

**Superseded** by [drop attribution](../drop-attribution.md), which also replaced these tests.
