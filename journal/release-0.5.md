# The final check of release 0.5.0

The checks ran while the last fixes were made, so each row names its commit. `ced2cf87` has the release's source. After `6004be64` came a sender's test of its
port, the wait for paused senders in a restoration, the send window's bound on a path's growth, the upgrade's claim of replaced backups, and two Python corrections.

| Check | Commit | Result |
|---|---|---|
| 100,000 default seeds | `ced2cf87` | 18 fail, of five kinds, each now a known issue. 16 of them also fail at `f357b9e7`. |
| `operations`, `recovery`, `recovery-jobs` | `6004be64` | None of 3,250, 3,500 and 3,000 fails. The aim was 20,000 each. |
| `recovery-extents`, `recovery-runs` | `6004be64` | One of 3,250 each: a [last copy](bugs/late-sender-releases-last-piece.md), and [runs that do not resume](bugs/rare-liveness-failures.md) |
| `real-size`, `overloaded` | `6004be64` | 4 of 1,000, and 5 of 300 |
| The testers' 270 cases of release 0.4.0 | `6004be64` | 269 pass. Overloaded receiver links still miss their goodput, with 0.906. |
| An independent history check, by a model | `6004be64` | 133 of 140 runs pass. Four have [late dials](bugs/frozen-senders-block-dials-after-cut.md), one [needless files](bugs/needless-quarantine-files-in-handover.md), one a late release, and one an error of its driver. Its other scripts found a lost backup across the upgrade and a hang, both since fixed. |
| Eleven fuzzers, 10 minutes each | `6004be64` | Ten pass. The timer of libFuzzer interrupted a file copy of the `recording` target, which passes at `ced2cf87`. |
| 31 scenarios besides the benchmarks | 21 at `6004be64`, 10 at `ced2cf87` | All pass. `data_loss` first failed, on 20 CPUs beside other tests, with 150 avoidable drops and 75 late outcomes after the restart of all replicas. It passed alone. |
| The full shape while all hosts stall | `ced2cf87` | One unused seed passes. [Three of seven runs](election-chains.md#open) on a busy machine had drops. |

[One machine](performance-0.5.md) and [separate machines](separate-machines-0.5.md) have the benchmarks.

## What the testers found

Six testers, all models, tried this version in its last hours. Five of their finds lost saved frames, and all of those are in release 0.4.0 too: a
[replaced backup](bugs/returning-holder-deletes-last-backup.md), an [abandoned recovery's views](bugs/abandoned-recovery-takes-nodes.md), and a
[stop](bugs/stop-ends-buffer-restoration.md), an [error](bugs/restoration-error-loses-pieces.md) or a [second start](bugs/second-sender-replaces-deleted-buffer.md)
during the restoration of a deleted buffer. Each tester found something new, so more such bugs are likely, above all around deleted buffers and competing recoveries.
No tester has tried the fixes after `6004be64`, except the port test and the send window.
