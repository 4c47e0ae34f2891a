# Checks that had been made less strict

**Found by:** a model that compared the journal with the tests.

| Check | State |
|---|---|
| CI skipped the test of upgrade and rollback | Restored: `./dev test` builds the previous release |
| Reports listed 20 violations per promise | Restored for `tfb-cluster`; `test_report_lists_every_violation`. The audit still lists a sample |
| The simulator had no forced recovery | See [stale-drops-committed](bug-stale-drops-committed.md) |
| The simulator has no link that several hosts share | Open, not attempted |
| `slow-hosts` stalls a path once a second, not two thirds of the time | Open, not attempted |
| `balance` draws no share below 12 | Open; see [small-share-bound](bug-small-share-bound.md) |
| The audit's receivers do not sync to a disk | Open, not attempted |
