# `tfb abandon` reported success and changed nothing

**Found by.** An independent tester, a model.

**Symptom.** With `--frame-id` of a frame for which its owner had no space, the command exited with 0, and the frame still waited for
`transfer`.

**Cause.** The state refused a frame whose owner had no open attempt. The leader ignored every refusal of a request's commands, and had
chosen the reply before.

**Fix.** `AbandonFrame` carries the position of the owner's report that lacks the frame. For every request, `propose_request` stops at a
refused command whose effect is absent; the request then fails, and its id is not recorded. The state refuses commands without an effect
too, so `describe_missing_effect` tells the two apart. A trial on a copy of the state would also undo the preceding commands, but costs time
in proportion to the frames.

**Cost.** A request that only the state refuses leaves its `operator_command` record in the ledger.

**Tests.** `SavedFrameOwnerTest.OperatorAbandonsAFrameForWhichItsOwnerHasNoSpace` and
`RequestEndsAtARefusedChangeButNotAtOneThatAlreadyHolds`.
