# A returning holder deleted the last backup of a frame (open for a failure at the replacement)

**Found by.** An independent tester, a model, in 4 of 4 runs.

**Symptom.** The owner's machine was lost. One holder was killed or cut off for 5 s, so its backups were replaced. Both listed holders were then lost
with their disks. The first holder returned and deleted its intact files, while the frames waited for `holders`.

**Cause.** A holder deleted every backup that its view omitted, however old the discard was.

**Fix.** The state stores the position of a replacement whose holder the leader declares as down, and the view carries it. A holder whose journal precedes that
position claims its files, as after a retirement. The leader lists such a file again, and discards it anew only if the frame has two other available
backups. If the frame has been recorded as lost, the file stays.

| Rejected on paper | Why |
|---|---|
| Keep the record of a holder that is down | The frame's backups would never be settled, so the leader would review it until its release. |
| Let the holder claim after a start or a gap in its views | It needs a timer, and a socket's old views hide the gap. |
| Reuse `retirement_position` | The receiver would claim its slots too, and mark their deliveries. |

**Failed attempt.** The first version used the holder's committed condition. After a cut, `silent` followed the discard by 0.1 s, and the tester's
case failed in 2 of 2 runs.

**Cost.** After such an absence, each omitted file stays until its verdict, which needs a ledger lookup if the frame is released. A holder that fails
between a discard and its view, while the leader takes it for up, still deletes that file at its return.

**Across the upgrade.** A second tester lost 4 frames in 2 of 2 runs in which release 0.4.0 had replaced the backups. Format 4 does not store that, so the
upgrade sets the position for every receiver.

**Tests.** `HoldersClaimTheBackupsThatFormat4MayHaveReplaced`,
`test_holder_returns_with_a_replaced_backup_that_is_the_last_copy`, `ReceiverClaimsTest.BackupThatWasReplacedInItsHoldersAbsenceIsClaimedOnce`
and `PieceReleaseTest.StateRecordsTheReplacementOfABackupOnlyIfItsHolderIsDown`.
