# Local backups counted as remote once their frame had no owner

**Found by:** An independent tester, a model.

**How it showed:** On one machine, `tfb retire` made the senders free six frames, which were then lost with that
machine.

A second tester lost a frame after one worker kill: the requeued frame's new owner was still fetching it, and the backups
on the former owner's machine counted as remote.

**Cause:** A backup was remote unless it was on the owner's host, and a frame without an owner has no such host. The
same held for a frame that a forced recovery restores, for an owner that still fetches the frame, and for an owner's
name that registers on another host.

**Fix:** The rule compares the hosts of the synced copies with each other (`has_copies_on_two_hosts`), and the
replicated state checks it for `ReleasePieces` and for a replaced backup.

**Cost:** With one other host, the senders keep a frame without an owner until it has a new one.

**Tests:** `BackupsOfOneHostDoNotBecomeRemoteWhenTheOwnerIsRetired`, `OwnerThatStillFetchesTheFrameHasNoCopyOnItsHost`,
`OwnerThatRegistersOnAnotherHostHasNoCopyThere` and `StateRefusesAReleaseWhileAllCopiesAreOnOneHost` in
`tests/unit/scheduler/copies/backup_rules_test.cpp`.
