# Scenario runs before release 0.4.0

## Conditions

Every run is listed. The machine, a VM with 32 CPUs, was compiling at idle priority throughout. We had expected that priority to protect the clusters,
and it did not: with all virtual CPUs busy, the host took up to 58% of their time (steal), and the readouts themselves published up to 285 ms late.
So a pass here holds with reserve, a failure decides nothing, and no latency is the system's. Pinning a cluster to ten CPUs that the compilers
did not use brought the lateness down to 6 ms, but only while the steal was low, and the full shape was not tried on them.

The commit is the source of 0.4.0 before its last fixes. Latencies are in ms. Balance is the worst deviation from a share; a dash means that no window could be judged.
Load is the load average at the start, and lateness the readouts' p99.9.

| Scenario | Commit | Result | Drops | p50 | Maximum | Balance | Load | Steal | Lateness |
|---|---|---|---|---|---|---|---|---|---|
| `variable_frames` | 3c846fe5 | Pass | 0 of 7,000 | 52 | 552 | 0.8% | 188 | 0% | 33 |
| `variable_frames` | 3c846fe5 | Pass | 0 of 7,000 | 27 | 540 | 1.0% | 280 | 4% | 67 |
| `variable_frames` | 3c846fe5 | Pass | 0 of 7,000 | 34 | 382 | 0.7% | 488 | 5% | 63 |
| `variable_frames`, 4 slots of 3 | 3c846fe5 | **Fail** | 804 of 7,000 | 70 | 466 | - | 291 | 18% | 65 |
| `variable_frames`, 5 slots of 2.4 | 3c846fe5 | **Fail** | 809 of 7,000 | 72 | 636 | - | 291 | 18% | 90 |
| `byte_stall`, seed 91 | 3c846fe5 | **Fail** | 514 of 2,200 | 49 | 1,718 | - | 265 | 9% | 67 |
| `byte_stall`, seed 91 | 3c846fe5 | Pass | 522 of 2,200 | 45 | 1,538 | - | 164 | 18% | 20 |
| `byte_stall`, seed 92 | 3c846fe5 | **Fail** | 532 of 2,200 | 55 | 1,736 | - | 265 | 9% | 74 |
| `byte_stall`, seed 92 | 3c846fe5 | Pass | 527 of 2,200 | 43 | 1,580 | - | 164 | 18% | 29 |
| `byte_stall`, seed 93 | 3c846fe5 | Pass | 528 of 2,200 | 58 | 1,522 | - | 265 | 9% | 79 |
| `byte_stall`, seed 93 | 3c846fe5 | Pass | 528 of 2,200 | 46 | 1,535 | - | 164 | 18% | 25 |
| `half_buffer` | 3c846fe5 | Pass | 2 of 7,000 | 61 | 850 | 1.3% | 291 | 18% | 66 |
| `unreliable_sender` | 3c846fe5 | Pass | 166 of 7,000 | 53 | 1,737 | 2.4% | 188 | 0% | 34 |
| `unreliable_sender` | 3c846fe5 | Pass | 157 of 7,000 | 27 | 1,778 | 2.9% | 280 | 4% | 54 |
| `unreliable_sender` | 3c846fe5 | Pass | 162 of 7,000 | 33 | 1,739 | 2.4% | 488 | 5% | 52 |
| `concurrent_runs` | 3c846fe5 | Pass | 0 of 14,000 | 64 | 504 | 1.8% | 188 | 0% | 37 |
| `concurrent_runs` | 3c846fe5 | Pass | 0 of 14,000 | 32 | 372 | 2.1% | 280 | 4% | 57 |
| `concurrent_runs` | 3c846fe5 | Pass | 0 of 14,000 | 38 | 528 | 1.8% | 488 | 5% | 58 |
| `concurrent_stalled` | 3c846fe5 | Pass | 612 of 14,000 | 217 | 1,463 | 3.1% | 258 | 30% | 234 |
| `concurrent_stalled` | 3c846fe5 | Pass | 600 of 14,000 | 105 | 1,811 | 2.6% | 606 | 22% | 77 |
| `concurrent_stalled` | 3c846fe5 | Pass | 598 of 14,000 | 46 | 635 | 1.6% | 554 | 14% | 62 |
| `crashes` | 3c846fe5 | **Fail** | 12,246 of 32,143 | 502 | 2,086 | 49.6% | 610 | 20% | 226 |
| `data_loss` | 3c846fe5 | **Fail** | 4,901 of 38,572 | 273 | 6,239 | 33.1% | 193 | 4% | 69 |
| `distant_receivers` | 3c846fe5 | **Fail** | 796 of 2,000 | 1,023 | 1,760 | 7.8% | 554 | 20% | 181 |
| `distant_receivers` | 3c846fe5 | Pass | 0 of 2,000 | 268 | 422 | 4.0% | 179 | 15% | 9 |
| `long_reconstruction_tail` | 3c846fe5 | Pass | 0 of 4,000 | 43 | 700 | 2.1% | 258 | 30% | 101 |
| `nominal` | 3c846fe5 | **Fail** | 24,064 of 26,786 | 1,731 | 2,531 | 17.4% | 258 | 26% | 285 |
| `receiver_output_delay` | 3c846fe5 | Pass | 0 of 4,000 | 346 | 787 | 2.1% | 531 | 27% | 88 |
| `repeated_luminosity_increase` | 3c846fe5 | Pass | 0 of 250 | 32 | 134 | 2.4% | 258 | 32% | 72 |
| `sender_pause_backlog` | 3c846fe5 | **Fail** | 512 of 3,000 | 672 | 2,150 | 4.3% | 606 | 18% | 115 |
| `sender_pause_backlog` | 3c846fe5 | Pass | 0 of 3,000 | 116 | 1,286 | 2.7% | 204 | 11% | 8 |
| `slow_control_paths` | 3c846fe5 | Pass | 0 of 8,000 | 98 | 1,391 | - | 531 | 27% | 119 |
| `slow_sender` | 3c846fe5 | Pass | 408 of 4,286 | 1,153 | 1,630 | 1.0% | 172 | 5% | 9 |
| `slow_uplink` | 3c846fe5 | **Fail** | 381 of 4,000 | 352 | 1,871 | 0.7% | 606 | 18% | 101 |
| `slow_uplink` | 3c846fe5 | **Fail** | 40 of 4,000 | 88 | 1,714 | 1.2% | 204 | 11% | 7 |
| `slow_uplink` | 3c846fe5 | **Fail** | 314 of 4,000 | 382 | 1,972 | 0.8% | 180 | 58% | 173 |
| `slow_uplink` | 3c846fe5 | **Fail** | 45 of 4,000 | 206 | 1,761 | 2.6% | 237 | 55% | 92 |
| `slow_uplink` | 3c846fe5 | **Fail** | 21 of 4,000 | 206 | 1,761 | 0.8% | 206 | 53% | 91 |
| `small` | 3c846fe5 | Pass | 0 of 1,200 | 78 | 328 | 3.1% | 258 | 34% | 66 |

No run lost a saved frame, delivered wrong bytes or exceeded a credit, also those that dropped most frames. `data_loss` reconstructed all 33,671 saved frames.
The failed runs have avoidable drops, and most have outcomes after 2 s or drops that name nodes without a planned fault. In `byte_stall`, those were senders that had stated a
queue for the CPU, and the same seeds passed on the reserved CPUs. Fixed slots fail because the checker excuses `frame_too_large` only with `buffer_bytes`.

`slow_uplink` failed in all five runs, and needs an idle machine for a verdict. In the run with the least lateness, a retry on the fast rack did not finish within 0.9 s,
and the first drops were of frames from the first 1.4 s of the limit.

Not run here: eight concurrent runs at the full shape, `permanent_failures`, `overload`, `high_utilisation`, `incast`, `slow_links`, `half_farm_lost`, `all_receivers_restart`,
`many_senders`, `leader_saturation`, `election_storm`, `slow_uplink_with_cpu_limit` and the four `real_size` files.

## Credit in bytes

- `byte_stall` is the farm of `variable_frames` with a stall of 9 s at full luminosity. At the first refusal of a frame of at most the mean size, 96.5 to 97.4% of the bytes were in use, in all six runs.
- `half_buffer` is that farm with a size sigma of 0.8 and no fault, at 81% utilisation. All 42 frames between half a buffer and a whole one were saved, the slowest after 834 ms. Its two drops exceeded the buffer.
- `slot_cycle`, three runs: with 4,096 slots and `buffer_bytes`, a frame costs the worker and the receiver 21.5 to 23.9 µs together, and 22.1 to 22.7 µs with 6 fixed slots.
  With 4,000 frames queued it is 34 to 36 µs, and with 512 held 73 to 75 µs, which is over twice as much.

## Senders, runs and jobs

- In each run of `unreliable_sender`, the run kept its id, and both senders were excluded and included automatically, once each.
- `concurrent_stalled` is `concurrent_runs` with the second run's workers stalled for 12 s. All drops were that run's `no_credit`; the first saved 7,000 of 7,000 each time.
- The test that replaces a tenth of the jobs every 10 s passed in three runs. An earlier one could not start its readouts, which had not been built.

## Viewers

The same source with the next two fixes (revocations, terminated jobs), 16 x 1,400 at 200 Hz on the ten reserved CPUs, which the server and the viewers shared. Each run alternates four times between 8.5 s without and with viewers:
100 that poll as the page does, 100 event streams, a stalled stream, a stalled reader of statuses, and about 50 malformed or oversized requests per second.
The latency is the ledger's age of a frame at its save, in ms. All three runs passed without a drop, with under 7 ms of lateness.

| Run | p50 without, with | p90 | p99 | Maximum |
|---|---|---|---|---|
| 1 | 11.6, 11.6 | 16.9, 17.4 | 29.8, 31.6 | 94, 113 |
| 2 | 10.9, 11.5 | 15.9, 16.2 | 30.0, 22.5 | 61, 70 |
| 3 | 13.5, 13.8 | 18.0, 18.4 | 22.6, 23.2 | 42, 39 |

The median rose by 0 to 0.6 ms and the p90 by 0.3 to 0.5 ms, while the medians of run 1's phases without viewers differed by 1.8 ms. Each of the 4,951 bad requests got status 400, 413 or 431,
within 20 ms. The `nominal` run above had these viewers too, but was starved with and without them.

The live page was open in Chromium during `crashes`. It drew all 1,640 nodes, marked exactly the 40 killed receivers, named them in a finding, and logged no error.
An earlier failure of this shape at a load average of 280 is like those above, which occur without the page too.

## Earlier bug reports

Of the 162 scripts that reproduce earlier bugs, 156 passed at once.

| Script | Result |
|---|---|
| `append_sender_after_upgrade`, `archive_renames_old_senders` | Found no earlier release at first. They pass with 0.3.0 in place of 0.1.0. |
| `auto_exclusion_loses_open_start`, `auto_exclusion_of_healthy_sender` | They expect a new run id after an automatic exclusion, a deleted mechanism. They pass if they read `senders_changed` instead. |
| `exclusion_boundary_follows_wrong_ids` | The same, but it then fails: 36 of 3,567 later frames are dropped, which matches every hundredth id that the excluded readout had published too early. This is the [cost of keeping the run id](sender-sets.md#what-the-same-run-id-costs). |
| `receiver_overload_goodput` | Fails with 83% instead of 93%. [Known issues](../README.md#known-issues) lists the goodput of overloaded receiver links. |
