# A provisional end covered the frames after the stop, and an open start had none

**Closed in 0.4.0:** a sender stores the time of its expired pieces; see [the run bounds](../run-bounds.md).
Tested by `ExpiredPiecesKeepTheirTimeAcrossARestartButNotAReboot`. What follows is the earlier state.

**Found by:** an independent tester, a model; the open start by a reviewer, a model.

**How it showed:** The run was stopped while its senders were down. Their readouts still saw an active run and went on. When the
senders returned 10 s later, the report had 1,380 frames instead of 376; release 0.2.0 reported the 100 saved ones. A run with an
open start and no known frame got a final, empty report at once.

**Cause:** A sender reported only its readout's latest id. That tells neither where the readout was at the stop, nor where it began.

**Fix:** While an end is provisional, each batch has the age of the stop, from the replica's `PositionClock`. The sender keeps a
`ReadoutHistory` since its latest saved piece, and answers with the last range of ids before that time. No two clocks are compared.
That clock's age alone was up to 0.25 s too high, and left out 17 frames in the tester's script, so a replica keeps the earliest
time that is certain.
The range replaces the flag for a stray id, follows sparse ids, and gives an open start its first frame. A status without the answer
is no evidence. A piece from before a reboot had the time of the boot, which can follow the stop; it now precedes everything.

The sender first answered each batch at once. An independent tester, a model, paused the senders for minutes: they answered old batches
from their sockets, and the end was up to 77 s late. The batch's timestamp cannot show that, because it wraps after 6.5 s. A sender now
keeps the earliest time of the stop, and answers once that has stood for 0.3 s. `run start` waits for the answers of senders that are up.

**What remains:** A sender's time of the stop is late by the shortest delay of a batch, and by up to one batch period.
Frames whose time no node has count as before the stop, so that none is hidden. These are the pieces that a sender
expired before it restarted, the overflows beyond `max_piece_count`, the pieces from before a reboot, and those before a restart of
every replica. The monotonic clocks do not survive a reboot, and wall clocks may differ by any amount, so the last two cannot be
ordered. The first two would need times in `sender.state` and in the overflow ranges, which was not attempted.

**Cost:** One byte per batch, up to 128 KiB per sender, and fields in `ProvisionalRun` and `ConfirmRunEnd`. The report of a run without
frames that is stopped without its senders is no longer final at once. A stopped run's `first_frame_id` can move up with its end.

**Tests:** `test_provisional_end_omits_the_frames_after_the_stop`, `test_stop_of_an_open_start_without_its_senders_is_provisional`,
`ReadoutHistoryTest`, `ProvisionalStopTest` and `RunSeriesTest.OpenStartOfAProvisionalStopIsTheFirstFrameOfTheOutage`.
