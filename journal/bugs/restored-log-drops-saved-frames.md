# An automatic restoration recorded reconstructed frames as dropped

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it showed:** All replicas were restored from copies taken during a run, and the senders' data directories were lost. The five
frames that were in transfer at the copy had been reconstructed since. They were dropped as `transfer_timeout`, naming healthy senders,
1.7 s after `decisions_lost`. A forced recovery recorded them as `unknown`, as the manual says.

**Cause:** The planner settles the log's open frames only after a forced recovery. The state turns a drop into `unknown` only for
`missing_piece` of frames that have no record.

**Fix:** After a restoration with incomplete knowledge, the leader settles a frame as `unknown` instead of dropping it, if that frame
was in transfer at the restoration. `uncertain_end` already separates those frames from later ones.

| Alternative | Why it was rejected |
|---|---|
| The planner settles every open frame | The log has continued before an automatic restoration, so some open frames are new, and their pieces would be released. A frame's record does not show its first assignment. |
| A rule of `DropFrames` | An entry of release 0.2.0 would have another effect in a replay than its ledger record says. |

**Cost:** A frame that is in transfer at such a restoration, and is then really dropped, is `unknown` and has no reason.

**Limit:** A drop that is decided before any node has shown the loss stands. So does one of a run that the latest run at the
restoration continues, because `uncertain_end` names one run.

**Test:** `OpenFramesAtRestorationTest` in `recovered_leader_test.cpp`.
