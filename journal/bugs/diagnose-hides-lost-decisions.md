# `diagnose` gave wrong findings for replicas

**Found by:** An independent tester, a model.

**How it showed:** After a forced recovery, it said that the leader could not reach itself, instead of `decisions_lost`.
With `--data-directory`, a replica that was down at a shutdown stayed unreachable for ever.

**Cause:** Every condition of a scheduler was read as `replica_unreachable`. An election ended the conditions of the
replicas in the cluster file, and there is none offline.

**Fix:** Lost decisions are an event with their own cause, and an election ends the condition of every replica.

**Cost:** None.

**Tests:** `LostDecisionsAreNoFaultOfTheLeadersPath` and `AnElectionEndsTheConditionOfEveryReplica`.
