# A stalled fetch moved only to receivers of the same cut host (partly open)

**Symptom.** An independent tester, a model, found it. A host with five receivers returned without its
data link. One of them owned a frame with two backups elsewhere, which still waited after 150 s.

**Cause.** As in [bug-moves-choose-cut-receiver.md](moves-choose-cut-receiver.md): the host's other
receivers were the only free targets. After each cancelled move the owner also tries every source again,
with a doubled timeout.

**Fix.** The order of targets of that entry. In one run, the frame was reconstructed after 13 s.

**Open.** The doubled timeout is unchanged, so a move that is cancelled for another reason delays the next.
Keeping the owner's stall count through a cancelled move was rejected on paper. A move gets only 2 s for its first byte, so with a source whose disk
is slower than that, the owner's longer attempts are the only ones that can succeed. `KnownIssueCancelledMoveDelaysTheNext` is the expected failure.

**Test.** `move_target_test.cpp`.
