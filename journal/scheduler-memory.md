# A replica's memory

**Problem.** In the one-hour soak a replica's private memory grew from 14 to 31 MB, in steps when a
wiped replica copied the ledger from it.

**Cause.** Nothing leaks. A page of the copy is 512 KiB encoded, and several megabytes as a vector of
records. When glibc frees a mapped block, it raises its mmap threshold to that size, and its trim
threshold to twice as much. Later pages then stay in the arena of each thread that handles them.

Private memory (`RssAnon`, MB) at 2,500 frames/s with 2 senders and 40 receivers. From 30 s on, replica 2
is wiped every 6 s and copies up to 700,000 records. One run each, side by side, with the same binary;
the second had `MALLOC_MMAP_THRESHOLD_=131072`.

| Threshold | Replica | 24 s | 42 s | 60 s | 78 s | 96 s |
|---|---|---|---|---|---|---|
| Adaptive | The source of the copies | 12.3 | 14.5 | 22.0 | 22.0 | 22.3 |
| Fixed | The source of the copies | 7.9 | 8.8 | 8.9 | 8.9 | 8.9 |
| Adaptive | The other | 11.3 | 13.1 | 13.2 | 13.5 | 13.5 |
| Fixed | The other | 8.7 | 9.3 | 9.3 | 9.4 | 9.4 |

**Choice.** The scheduler fixes the threshold with `mallopt`. Latency and CPU time per piece were the
same within 5%. Sending pages without decoding them was not built: snapshots and log checkpoints raise
the threshold too, as the column for 24 s shows.
