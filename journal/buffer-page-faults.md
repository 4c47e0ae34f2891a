# Page faults in the shared buffers

**Problem.** One machine must start 1,400 receivers with 6 slots of 2 to 3 MB in a few seconds. A
real receiver has slots of 2.2 GB, and must build a frame in 173 ms. Huge pages for shared memory
are off on the test machine, so a frame is 527,000 pages.

**Measurements.** A 2 GiB file on tmpfs, on a 32-core virtual machine with other load and free page
reporting on. Ranges are over 4 to 16 runs; seconds.

| Step | Time |
|---|---|
| `posix_fallocate` (allocates, does not zero or map) | 0.87 to 1.38 |
| First `memset`, not prefaulted | 0.99 to 1.44 |
| `memset` after either kind of prefault, or a second one | 0.06 to 0.08 |
| First `MADV_POPULATE_WRITE`, 1 / 4 / 8 threads (2 runs each) | 0.79 to 0.98 / 0.24 to 0.83 / 0.52 to 0.57 |
| First `MADV_POPULATE_READ`, 1 / 4 / 8 threads (2 runs each) | 1.20 to 1.26 / 0.30 to 1.12 / 0.72 to 0.74 |
| `MADV_POPULATE_WRITE` of a second mapping, as after a restart | 0.66 to 0.93 |
| `MADV_POPULATE_READ` of a second mapping | 0.16 to 0.51 |

**Wrong guesses.** We expected `fallocate` to remove the cost of the first write; it removes none of
the zeroing and mapping, which is 15 times the write itself. The first version used
`MADV_POPULATE_WRITE` for writers. On tmpfs a read fault maps a shared page writable too, and maps
its neighbours, so the read variant is as good for writers and faster after a restart. On a disk it
also dirties nothing. Eight threads were no better than four.

**Choice.** Space is always reserved, since the alternative is SIGBUS during a run. A receiver on
tmpfs prefaults slots of 8 MiB or more at start, with up to four threads. Smaller slots fault at
first use, under 6 ms once per slot by the figures above; prefaulting the 21 GB of the small shape
would add about 12 core-seconds to the launch, mostly for slots that are never used. Clients choose
with `prefault_region`. A sender does not prefault, because it must restart within a second, and its
read faults are of the cheap kind (second mapping).

A receiver of at least 1 Hz prefaults small slots too. With [multi-frame turns](multi-frame-turns.md) at
4,040 Hz, the first 1.7 s of a run touch 7 GB. Without the prefault, 840 frames were saved in the first
0.8 s; with it, 2,300 (one run each, on a busy machine). The launch took 5.4 s, as before.
