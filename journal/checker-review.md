# An independent review of the checkers

A model that had written none of them compared the rules that changed after release 0.4.0 with the [guarantees](../docs/reference/guarantees.md).
The simulator's rules were only read. The Python checker was also run.

## Planted violations

Its NumPy rewrite had had no review. In the records of a passing run of `scenarios/small.toml`, 42 changes were made, one at a time, to the readouts'
columns, the workers' entries or the ledger. They covered P1 to P9, the first and last row, and a limit exceeded by 10 ms. The check failed for 39:
36 with a violation, and three drops only as avoidable. Seven were repeated with the readouts split over the process pool,
with equal results. Records of several hosts, an overload's budget and 60 s windows were not covered.

| Passes | Judgement |
|---|---|
| A worker's `frame_bytes` differs from the ledger's | Redundant: the emulator verifies each piece. |
| `frame_released` has another digest than the save | The checker reads no digest. The simulator's recovery profile does. |
| A piece is never released to its readout | No promise has a deadline for that. A leak shows only as a later overflow. |

Reading found two histories that passed wrongly. Both were confirmed on synthetic records, and are fixed:

| History | Test |
|---|---|
| A frame has a backup, but no `pieces_released`. Its owner and one sender are wiped, and it is recorded as lost although the backup survives. | `test_backup_before_the_release_of_the_pieces_prevents_a_loss` |
| A frame fails after two workers' exits, below `max_delivery_count`. | `test_frame_may_fail_only_after_max_delivery_count_exits` |

The checker still does not require the second receiver or the 30 s of a failure, and ignores `pieces_retained` and `backup_discarded`.

## Changed rules

| Rule | Verdict |
|---|---|
| `crash_counts` | Sound: with it, a failure still needs twice `max_delivery_count` exits, and none counts twice. As before, a frame that arrives exhausted and leaves without a delivery counts as tried on that receiver. |
| `find_sent_copy` | **Too weak at `e84595a8`.** It accepts the sender set of any run, and of any earlier record. If run 1 has A and B, run 2 also C, and only A and B have sent, a restored save with their digest passes as a whole frame. |
| `PiecesRetained` | **Incomplete at `e84595a8`.** The earlier release stays in effect, so the frame may be recorded as lost, and needs no backup, although every sender has its piece. The recovery profile checks each release against the real copies. |
| A repeated `pieces_released` without a backup | Sound: a sender has already freed its piece. |
| The last copy, also for senders that never learned of the save; one machine; unmarked redeliveries | Stricter. |
| A piece's file without a digest; a retired receiver's file | Sound: both keep data, and only where the log cannot deliver it. |
| An exclusion below the latest boundary | Sound: it may only remove senders, and no saved frame may follow it. |
| `scheduler_load` drops in a CPU limit on the replicas | Sound: they count against the overload's budget. |
| A lost frame's slot is possibly in use until its release | Sound: the log reserves it that long. |
| A node that has logged `cpu_wait` may be named | **Weaker in its first form.** A logged stall of 20 ms made a drop correct that names the sender as `unreachable`; this was planted. It should excuse only `cpu`. The log line and the drop also come from one report, so neither checks the other. |
| The simulator's `cpu` needs a pause, and `link` another fault | Stricter. |
| The firewall test at 200 Hz, in `2bc67ac1` | Its assertion is stricter, but the bug showed at 40 Hz, so that rate should run too. |
| The burst bound allows a stalling receiver the frames of one stall | Sound, because P5's rule is unchanged. |

## Earlier leads

| Lead | Result |
|---|---|
| `tfb-headroom` [saved a frame that a sender had expired](consensus-elections.md) | An error of the benchmark is sufficient: at `1a9f03c1`, a stand-in completed 1 ms after its assignment, without any sender. It now waits for every sender's transfer. The overloaded run was not repeated. |
| Default seeds 5,096,209, 5,102,799 and 14,009,259 | All pass, but draw other events than they did. The first two were [fixed](bugs/refusal-with-free-slot.md), and the third was [no product bug](bugs/checker-refuses-no-bandwidth.md). |
| [349 retention violations](leader-load.md) in `fast_links` | Undecidable without the records. That key also counts an avoidable drop after a receiver's failure, as all of a later run's 131 were. |
| [15 durability violations](checker.md#early-releases-that-were-not-reproduced) at `ff881b9` | Undecidable without the records. The check now allows for clock steps, and it reported both planted early releases. |
| [50 history runs](history-check-0.4.md) that missed a timed promise, and 167 lost frames | Not reexamined. |
| 0.4.0 was [slower than 0.3.0 on busy hosts](performance-0.4.md) | Undecided: it had more steal both times. [Later runs](performance-after-0.4.md) of 0.4.0 get worse with steal, but have no 0.3.0 beside them. |
