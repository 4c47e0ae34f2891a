# A container's boot id was taken for a reboot

**Found.** An independent tester, a model, restarted a killed sender with another boot id while its
readout ran. It discarded all pieces. A readout with its own boot id could not open the buffer while
the sender was down.

**Cause.** The boot id was the only evidence.

**Fix.** `is_from_this_boot` first takes two proofs that no container changes: a producer has the file
open, or it is the killed sender's own file on tmpfs. After SIGTERM, a buffer is
[adopted](moved-sender-discards.md) anyway.

**Cost.** None. No evidence is left for a buffer on a disk whose sender was killed and whose readout
has exited too: it looks exactly like one after a power loss, and
[keeps only its sent pieces](lost-after-restore.md).

**Tests.** `OtherBootIdKeepsEveryPieceIfTheMachineCannotHaveRebooted` in
`tests/unit/client/buffer_replacement_test.cpp`.
