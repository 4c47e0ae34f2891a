# Checks that had been made less strict

**Found by:** a model that compared the journal with the tests.

| Check | State |
|---|---|
| CI skipped the test of upgrade and rollback | Restored: `./dev test` builds the previous release |
| Reports listed 20 violations per promise | Restored for `tfb-cluster`; `test_report_lists_every_violation`. The audit still lists a sample |
| The simulator had no forced recovery | See [stale-drops-committed](stale-drops-committed.md) |
| The simulator had no link that several hosts share | Restored for half of the seeds with shared links; `simulation_link_of_several_hosts`. 6 of 600 `real-size` seeds failed, as before |
| CI began `real-size` at seed 7 and `overloaded` at seed 5 | Both begin at seed 1 |
| `slow-hosts` stalled a path once a second, not two thirds of the time | Restored. Of seeds 1 to 64, one failed at first (4 had before); see [soak-balance](soak-balance.md) |
| `balance` drew no share below 12 | Restored. Of seeds 1 to 400, three fail; see [small-share-bound](small-share-bound.md) |
| The audit's receivers did not sync to a disk | Restored as `--is-on-disk`, which passed every check in four runs. `test_nodes_with_buffers_on_a_disk_lose_no_frame` leaves out the timing, because CI shares its disk |
