# Open: drops and delays at the limits of the CPUs

**Found by:** The benchmarks. These misses depend on real CPU time, which the deterministic simulator does not charge, so they have no expected failure.

| Miss | Measurements and attempts |
|---|---|
| With a tenth of the CPU time stolen, `scenarios/production.toml` dropped 9% | Not traced; see [cpu-overload-collapse](cpu-overload-collapse.md) for overloaded CPUs. Three runs of [0.5.0](../performance-0.5.md#production-with-a-tenth-of-each-cpu-taken) had no drop |
| At 11,245 Hz, one machine has no reserve for a busy host | [leader-load](../leader-load.md), [performance-after-0.4](../performance-after-0.4.md#fast_links) |
| One sender host with a fraction of its CPU time costs frames | [where-the-time-goes](../where-the-time-goes.md) |
| The leader carries 40 to 64 kHz, and less through a failover | [leader-frame-cost](../leader-frame-cost.md), [performance-0.5](../performance-0.5.md#leader_links) |
| Two senders at 11 kHz to 1,400 slow links saturate the leader | [leader-load](../leader-load.md), [performance-0.5](../performance-0.5.md#backlog_scans) |
| The model of `tfb config check` is fitted to two shapes | [leader-load](../leader-load.md) |
| A restart of all 1,400 receivers on overloaded CPUs drops their backlog | [returning-receivers](../returning-receivers.md#all-1400-receivers) |
| The backups for half of 1,400 receivers cost new frames | [backup-deadline](../backup-deadline.md) |
| A forced recovery with 1,000,000 unreleased frames takes about 20 s | [unreleased-frames](../unreleased-frames.md) |
