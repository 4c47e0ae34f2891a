# The order of the test stages

**Problem.** A cold `./dev test` took about 30 minutes on 32 cores, with the stages in sequence. Most cores were idle for a third of that:

| Cause | Seconds |
|---|---|
| One simulation of 1,000 receivers under AddressSanitizer; no other test of that stage took over 128 s | 379 |
| `client_test` as one process, in three builds | 68 + 54 + 103 |
| The Python stage ended 100 s after the mean of its workers: xdist sends chunks of up to 75 tests, and one late test takes 114 s | 480 |

| Option | Result |
|---|---|
| More shards for the simulator's tests | Not built: the long shard is one test. |
| Builds, linters and tests in simulated time as four concurrent sequences, the one with that test at the highest priority | Chosen. Tests in real time no longer share the machine with simulations either. |
| Builds at idle priority during the cluster tests | Not built. It would save the most, but builds also load the disk, and those tests check deadlines. |
| fmt compiled once | Chosen: 3 to 14% less compile time for four source files. |
| Precompiled headers | Not tried. clang-tidy cannot read those of GCC. |
| xdist distributes files, the four longest first | Chosen. A module's shared cluster run also happens only once. |
| Each passed test deletes its files at once | Chosen: 0.1 GB remain instead of 11. We had feared for the `fsync` calls of other tests; a probe at 20 Hz saw one above 0.1 s in 8 minutes, at 0.11 s. |

## Durations on an idle machine with 32 cores

With a filled compiler cache, a clean clone passed in 1,034 s, of which the tests in real time took 670 s. With an empty cache, the
concurrent steps took 636 s without the two other toolchains, because a format error ended their sequence. A whole cold run is not measured.

## The quick tests

`./dev test quick` took 119 s on 8 cores after the build, while the host withheld about half of the virtual CPUs' time: 57 s for the unit
tests and 59 s for 367 Python tests. With `test_lost_decisions.py` as its test of a recovery, it took 153 s.

## A host that withholds CPU time

The cluster tests check deadlines, and which node a drop names. With 15 to 35% of steal time, 1 of their 1,137 failed for that reason:
a drop named senders that really lacked CPU. With 45 to 65%, 16 failed, and the stage took 671 s instead of 474.
