# Both backups were on the owner's host

**Symptom.** An independent tester, a model, found it. With two hosts of eight receivers, the senders
released frames whose slot and both backups were on one host. Its loss lost 4 to 9 of 48 frames. A
holder that became the frame's owner also still counted.

**Cause.** Holders were only kept apart by name, and the release counted any two backups.

**Fix.** Receivers register their entry of `hosts`, and `CopyInventory` marks the backups on the owner's
host. At most one of those counts, the owner's own does not, and the senders release only if one is
elsewhere. `localhost` and `127.0.0.1` name no host, because no placement protects a cluster on one
machine.

**Cost.** In a farm with a single receiver host, the senders keep a frame
[until one overflows](one-host-blocks-ring.md). Releasing anyway was rejected: it loses saved frames with that one
machine. The registration and the receiver's record have a new field.

**Test.** `copy_policy_test.cpp`: `EveryReleasedFrameHasABackupOnAnotherHostThanItsOwner`,
`SendersKeepAFrameWhileOnlyTheOwnersHostCanWriteBackups` and `BackupOfTheNewOwnerIsReplaced`.
