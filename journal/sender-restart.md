# Restarting a sender with a large buffer

**Problem.** The kernel clears an exiting process's page tables before it closes its descriptors. A sender
that had read a whole ring therefore kept its lock and its port for about 0.1 s per GB, and its successor
failed on the lock.

**Rejected by reasoning.** Taking the lock and the port from the dying process, or leaving the teardown to
a second process that shares the address space: a service manager waits for the whole unit to exit before
it restarts. The exit itself must be short.

**Measurements.** One sender reads a ring in 9 MB pieces twice, and then gets SIGKILL. Three alternating runs
on a saturated 32-core virtual machine. `PR_SET_THP_DISABLE` turned the huge pages off.

| Variant | Exit with an 8.1 GB ring, ms | Sender CPU per piece with a 1.8 GB ring at 67 Hz, second lap, ms |
|---|---|---|
| Before | 459, 800, 1,020 | not measured |
| Unmapping after every 512 MiB read, on a thread | 46, 51, 36 | 3.8, 4.3, 4.9 |
| Also huge pages | 3.0, 4.2, 4.6 | 3.4, 3.6, 3.1 |

The machine dropped frames in most runs of the first column, so less than the whole ring was mapped.

Huge pages by themselves, on a 2 GiB tmpfs file, in seconds over three runs:

| Step | 4 KiB pages | Huge pages |
|---|---|---|
| First write | 1.20 to 1.33 | 0.08 to 0.10 |
| Touching every page of a second mapping | 0.26 to 0.29 | 0.013 to 0.017 |
| Unmapping it | 0.08 to 0.10 | 0.0006 to 0.0009 |

**Choice.** Both. `MADV_COLLAPSE` gives a tmpfs file huge pages although `shmem_enabled` is `never`, provided
that each range has a page and that we align the mapping. A fragmented host, a disk or an upgraded file has none, so
the unmapping is what guarantees the bound, and huge pages make it cheap. A successor also waits 3 s for the lock.

With `scenarios/large_sender_buffer.toml` (48.6 GB, fully written) the exit took 10 ms. All 15,000 frames were
saved, the slowest in 165 ms (one run).

**Wrong guesses.** Collapsing 2 GiB first took 5 to 10 s, which looked like a cost of the call. Repeated at once
on four threads it took 0.2 to 0.6 s, so the time is probably the hypervisor's, backing fresh memory. Files under
256 MiB get no huge pages, to spare a launch of 1,640 nodes that cost. The scenario first had 9 MB pieces. Two runs
dropped nothing but missed the 2 s limit long before the kill: the emulator's one thread wrote only about 2.2 GB/s.
