# The limit of unreleased frames

**Problem.** The cluster file allows 65,536 receivers of 4,096 slots, but messages and steps that grew with the unreleased frames failed
from about 20,000 on, each at a size of its own.

**Decision.** A cluster holds at most 2^20 frames. At about 1 KB each in the leader, that is about 1 GB. The leader refuses a further new
frame as `no_credit`; retries and saved frames are exempt, because they already count. It is a policy and no rule of the state, so that a
recovery can restore any number. At the limit, [each partition keeps an equal share](bugs/stalled-run-takes-frame-limit.md).

The growth itself is removed in [view-parts](view-parts.md), [bounded-messages](bounded-messages.md), [sliced-state](sliced-state.md) and
[backup-planner](backup-planner.md).

**What was wrong first.** With the leader's scans gone, the receivers were the limit. A worker check tested one lock for each held slot,
and the kernel visits every lock of the file for each test: 24% of all CPU time with 2,800 held frames. The workers' own locks took 27%.
The check now tests one lock for each worker process, and a worker holds at most 64 process locks.

**Still growing.** A receiver applies each view, and writes its journal, in time proportional to its slots. `tfb abandon --run-id` and a new
leader's dispatcher each have a scan of a run's frames in one step. The search for failed senders, and an exclusion, had four more; they now
read the receivers' counts and open attempts.

## Measurements

`./dev unreleased-frames` on four CPUs of a machine that was otherwise saturated, one run each. No run lost a frame or delivered a wrong one.

| Frames, receivers, rate | Result |
|---|---|
| 100,000, 60, 3 kHz | Every step ended, and the concurrent run dropped frames only in the forced recovery. One election without a fault; steps of up to 640 ms |
| 200,000, 80, 3 kHz | The receivers saturated the CPUs: three elections without a fault, and 88 drops of the concurrent run. The last two steps were not recorded |

`./dev unreleased-frames` with its defaults on a machine of 32 cores (`94b09566`), one run each. The two failed runs ended before the
comparison of outcomes and deliveries, so they do not show that no frame was lost.

| Frames | Result | Leader's memory, MB | Wait for the host, s |
|---|---|---|---|
| 10,000 | Passed. Steps of up to 47 ms, but 618 ms in the forced recovery | 37 to 108 | 198 |
| 100,000 | Failed. Steps of up to 52 ms and no drop until the workers' stall, which had a step of 521 ms and an election. After the forced recovery, a query found no leader | 112 to 182 | 252 |
| 1,000,000 | Failed. The commands caused an election. The concurrent run dropped 150 frames in the commands, 121 in the failover and 774 in the retirement, which had a step of 3,004 ms. In the workers' stall, the replicas had no leader | 720 to 808 | 456 |

With the busy notices and without the exclusion's scans, one run of 100,000 frames on 60 receivers at 3 kHz, on four CPUs of a busy machine,
ended every step without an election that had no fault. The longest steps were 385 ms in the workers' stall and 767 ms in the forced recovery. In the
busiest half seconds, up to 72% of a replica's samples were in `ReceiverRecord::remove_frame` and `memmove`, and after the recovery up to 69% in the sort and search of
`list_free_extents`. Both take time proportional to one receiver's frames, for each frame. The shape of the table above was not run again.

With the lower costs per frame (`bfbfa933`), one run of 1,000,000 on 32 cores with 452 s of steal lost no frame, but failed twice: the workers' stall cost the
concurrent run 492 frames, and the final release had a step of 3,269 ms and an election. With [a share for each run](bugs/stalled-run-takes-frame-limit.md) and
the [backlog of releases](release-backlog.md) (`e2d18b34`), one run with 4 s of steal [passed at every size](../docs/development/benchmarks.md#unreleased-frames).
Its longest steps at 1,000,000 were 447 ms in the retirement, 936 ms in the final release and 2,827 ms in the forced recovery; their causes were not profiled.
The forced recovery dropped 104,228 frames, against 53,973 in the earlier run.

With `slot_bytes`, 280 receivers of 4,096 slots need 78 GB, which was more than the benchmark's tmpfs, so it now uses `buffer_bytes`.

The main job, alternately on an otherwise idle machine of 32 cores, with the fixes of saved frames and limits (`a2e4a3a9`). No run dropped a frame.

| `production.toml` | 0.4.0 | With the fixes |
|---|---|---|
| p50, ms | 225, 227, 227 | 226, 227, 240 |
| Maximum, ms | 475, 512, 509 | 437, 535, 503 |
| CPU per piece, µs | 224, 236, 238 | 234, 237, 248 |
| Wait for the host, s | 2, 13, 17 | 12, 10, 165 |

The waits on the right include other runs: the third has `data_loss`, `permanent_failures` and `half_farm_lost`, which passed once each.
