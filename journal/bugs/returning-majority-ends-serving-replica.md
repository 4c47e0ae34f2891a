# The returning majority of an earlier forced recovery ended the serving replica

**Found by.** An independent tester, a model, as a regression from [the order by majorities](clock-selects-abandoned-recovery.md).

**Symptom.** One replica was forced, a second joined it, and both went down. The third was forced and served under load. When the two
returned with their disks, the serving replica exited (28 of 28 runs), and a confirmed drain was undone. No frame was lost.

**Cause.** `is_replaced` preferred a present majority to any recovery without one. It could not tell an abandoned recovery from one that
had replaced that majority.

**Fix.** Each status says whether a leader of its recovery has accepted a sender's status. The replicas of that recovery copy the flag from
each other and keep it in memory only, so it survives elections and single restarts, but not a stop of all of them. A later recovery with the
flag replaces an earlier one without it. All other cases keep their order, so a majority that serves still outlasts an abandoned recovery.

| Rejected | Why |
|---|---|
| Store the flag | The returning majority has served too, before it stopped. |
| Whether a leader serves at this instant | An abandoned recovery could end a serving majority during an election. |
| Let the flag also protect an earlier recovery | Of replicas that are forced together, the fastest would serve instead of the last. |

**Cost.** One field in the replicas' status. An abandoned recovery with a later time that is started while the whole majority is stopped, and
serves the senders, replaces that majority: the replicas see the same as in the symptom.

**A majority that has served too.** With one flag, the majority still won if it was only paused or cut off, or served senders before it reached
the later replica. The flag is now a level: no sender, some, or most of the listed ones. A sender leaves only a replica that has stopped serving it,
so a later recovery that has served most senders has replaced the earlier one, whatever that has done. An abandoned recovery that is cut off
together with a few senders still yields. If both have committed records, one history must lose them; its frames are restored from the nodes.
Comparing the ages of the two services was rejected: each side would compare other moments, so both could exit.

That level never expired, so a later recovery that was itself paused ended the majority which had taken its senders back (an independent tester,
a model, 2 of 2 runs). The status now has the log's position at which a leader last reached most senders. A log that takes senders over first
continues above every position that they know, so the higher position is the later takeover, without a clock.

**Tests.** `ServingRecoveryTest`, and `test_returning_majority_of_an_earlier_recovery_ends_no_serving_replica`.
