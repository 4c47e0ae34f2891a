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
| Precompiled headers | Rejected: see [below](#compile-time). |
| xdist distributes files, the four longest first | Chosen. A module's shared cluster run also happens only once. |
| Each passed test deletes its files at once | Chosen: 0.1 GB remain instead of 11. We had feared for the `fsync` calls of other tests; a probe at 20 Hz saw one above 0.1 s in 8 minutes, at 0.11 s. |

## Durations on an idle machine with 32 cores

With a filled compiler cache, a clean clone passed in 1,034 s, of which the tests in real time took 670 s. With an empty cache, the
concurrent steps took 636 s without the two other toolchains, because a format error ended their sequence. A whole cold run is not measured.

## Compile time

A cold run had grown to 2,317 s. The build with AddressSanitizer alone took 137 CPU minutes, and half of its object code was in the 89 files of the scheduler's tests:
each instantiates the same fixtures and containers. These times are from a machine with other builds on it.

| Option | Result |
|---|---|
| A precompiled header of the standard library, fmt and GoogleTest | 0.4 to 2 s less for each of eight files, which took 1 to 37 s: 12% in all. Rejected; the time goes to our own templates |
| Unity builds, in batches of eight | 73 CPU minutes, with three batches that failed. Chosen for the tests and for all builds but the release's, which still shows that each file compiles alone |
| clang-tidy on those batches | 143 runs instead of 716. Chosen. Naming errors and uses after a move that we planted in a library, an emulator and a test were all reported |

In a cold run beside other builds, the build with AddressSanitizer then took 265 s, the release build 354 s and the lint 427 s; each had one failing batch or file.
A whole cold run on an idle machine is not measured.

It took about twenty renamed file-local names. A new collision is a compile error, but only once both files are in one batch.

## The quick tests

`./dev test quick` took 119 s on 8 cores after the build, while the host withheld about half of the virtual CPUs' time: 57 s for the unit
tests and 59 s for 367 Python tests. With `test_lost_decisions.py` as its test of a recovery, it took 153 s.

## A host that withholds CPU time

The cluster tests check deadlines, and which node a drop names. With 15 to 35% of steal time, 1 of their 1,137 failed for that reason:
a drop named senders that really lacked CPU. With 45 to 65%, 16 failed, and the stage took 671 s instead of 474.
