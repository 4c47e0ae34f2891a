# Races in the C++ tests

**Problem:** a test failed once in CI, under AddressSanitizer, after many passes. Plain repetition on a loaded machine finds
few such races, because most of their intervals last microseconds.

## Method

Besides plain runs, two kinds of stalls were injected into the test programs that use real time:

- **Thread stalls:** a preloaded library sleeps before and after 2 to 20% of the system calls and mutex operations, for a
  log-uniform time from 20 us up to a limit between 5 and 400 ms.
- **Process stalls:** `SIGSTOP` for up to 100 or 400 ms, at random times.

The tests with threads, processes or sockets were also read for assumptions about order and time.

## Findings

| Test | Cause | Fix | Failures before | After |
|---|---|---|---|---|
| `StatusHasTheIdOfAWorkerInTheReceiversPidNamespace` | A worker locks the slot before it stores its id | Wait until `acquire_frame` has returned | 38 of 1,200 | 0 of 1,200 |
| Tests that reopen a listener | Another test process got the ephemeral port meanwhile | `ReservedPort` | 1 of about 270 runs of a `transfer` shard | 0 of about 110 |
| `OnlyTheDirectoryThatHadAFileShowsThatItIsDeleted` | A check that overlaps a rename identifies no directory | Wait for a later check | 5 of about 60 | 0 of 168 |
| `ReceiverDelaysItsOtherDialsAfterTheFirstLinkAndRestoresAllLinks` | It waited for exactly 2 links, and one loop iteration added both | Wait for more than 1 | 2 of about 45 | 0 of about 30 |
| `DialsOneSenderOfASilentHostAtATimeAndAllOnceItAnswers` | A stall stretched a window of 3 s over two timeouts | Bound the time of two timeouts from below | 1 of about 120 | 0 of 82 |
| `net` under ThreadSanitizer: thread leak | `AddressCache` never joined a lookup that outlasted its 100 ms timeout | Detach that thread | 1 of about 10 | 0 of 763 runs of the lookup tests |
| Three tests of an exited worker | [A lock can outlive its process](bugs/lock-outlives-process.md) | Wait for the unlock | 0 of 4,000; found by reading | |

Only the thread leak was in the product. In the other cases, the product's answer was right, and the test's assumption was wrong.
The counts with "about" are a stress run's total divided among its programs. They are too small to prove a rare race absent.

## Wrong guesses

- **`fork` while the client's watcher thread starts** could inherit a lock of AddressSanitizer's allocator. None of 22,000 runs of
  the tests that fork hung, so they are unchanged.
- **A clock that skips stalls** for the transport's tests, whose windows are multiples of 20 ms, proved unnecessary: stalls of
  400 ms broke only the one above.

## For new tests

Wait for the event itself, with a condition that stays true once it holds. Bound times from below only. Reserve a port that the
test closes and opens again.
