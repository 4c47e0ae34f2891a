# A stray id set the boundary of a restart

**Closed in 0.4.0:** [the run bounds](../run-bounds.md) replace these rules; see [what remains](real-ids-and-strays-at-a-run-end.md).
Tested by `WrongIdsBeforeTheFirstFrameDoNotSetTheBoundary` and `test_single_frame_is_the_whole_run`. What follows is the earlier state.

Found by an independent tester, a model, in three ways. An exclusion took effect 801, 107,000 or 10^12 frames
late, and every frame until then was dropped.

**Cause.** The boundary took the newest id and the readouts' latest ids unchecked, and followed every dropped
id within 1,024, also those of the excluded readout.

**Fix.** The stop and the boundary use one function, `RunBoundaries::find_position`. For a boundary, it
follows dropped ids only without a gap, and at most 0.3 s ahead of the readouts that remain. A single id that
is over 1,024 ahead no longer sets the end of a run, also if it is the newest.

Two first attempts failed in the simulator. Readouts that only overflow have no frame rate and, without descriptors,
no latest piece, so the boundary fell below ids that were already dropped. And a saved frame just after a short
jump was taken for a stray. It now precedes the boundary, unless the readouts have gone back since.

**Cost.** See [outcomes-in-two-runs](outcomes-in-two-runs.md) for the ids beyond the boundary.

**Tests.** `StrayBoundaryTest` and `StrayIdTest.WrongIdsOfTheExcludedReadoutDoNotMoveTheBoundary`.

Seed 1,974 failed because the simulator's checker still required a boundary above every drop within 1,024 ids, which
is this bug: one sender's stray id, dropped in an outage, lay 916 ids ahead. The checker now lets the drop of an id
that only a stray piece has had lie beyond the boundary. It still forbids saving that id in the next run.

**Open, and no fix is possible.** The schedulers see only the ids that the readouts publish, and when. Each row has two
histories that are equal in that, and that need opposite answers. `test_open_run_bound_bugs.py` has an expected failure for
the first history of each, and the named test requires the answer to the second.

| The readouts publish | If it is real | If it is not | Test of the latter |
|---|---|---|---|
| 0, 1, 2, then X far ahead, and the run is stopped | The run ends at X + 1 | X is a stray, which must not set the end. Since `total` is the number of the run's ids, that would add X drops | `SavedStrayDoesNotMoveTheEnd` |
| 77, then 5000 and its successors | The run starts at 77 | 77 is a stray, which must add no drops | `StrayDoesNotSetTheStart` |
| One id X, and then nothing | The start is X after 1.7 s | X is a stray above the real ids, which the senders would discard as outside the run | The same |
| Nothing for over 1.7 s, before `--include` | They all stall, so the boundary is above the ids of that time | The detector pauses with its counter, so such a boundary leaves the sender out for as long again | `InclusionAfterAPauseBeginsAtTheNextFrame` |

Simulator seed 100,456 is the first row, and 200,754 the second. In the first three, the chosen answer loses nothing: the frame is delivered, and the report has it in `saved_beyond_end` and
`released_beyond_end`. The other answer loses frames, or reports up to 2^64 that never existed. For the same reason, the
simulator's checker lets the end lie below a saved id that the detector has not generated, and only below such an id.
