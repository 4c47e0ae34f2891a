# Reports named healthy nodes

**Found by:** An independent tester, a model.

**How it showed:** `events` named the leader when two followers fell silent. Without a majority, `status` listed all
senders as down. A healthy open start named a readout and fired `TfbDeadlineMarginLow`. An active finding kept naming
receivers that had returned.

**Cause:** `events` swapped nodes and peers for every event, not only for paths. A follower's lack of statuses counted
as down. Frames below the eventual start counted as late. Ended and active symptoms were merged.

**Fix:** Only paths are swapped. Without the leader's answer, the senders' state is null. No frame counts as late while
the start is open. Nodes that have recovered form a finding of their own.

**Cost:** `senders.up` of `status --json` is null when the leader did not answer.

**Tests:** `ReportTest.SilentFollowersAreNamedAndNotTheirLeader`,
`DiagnosisTest.AnActiveFindingLacksTheNodesThatReturned`, `test_status_without_a_majority_calls_no_sender_down`,
`test_piece_before_an_open_start_names_no_readout`.
