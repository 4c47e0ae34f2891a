# A planned end inside a pause is not reached (open)

Found by an independent tester, a model, in the first fixes of run control. A free-running counter passed the
planned end during a pause, and the readouts published nothing beyond it. The run stayed `stopping`.

**Cause.** An end is reached only when the readouts are seen to pass it.

**No fix is possible.** Take readouts that publish the ids 0 to 9 and fall silent, and `run stop --last-frame-id 19 --wait`.

1. They never publish again. A script for 0.2.0 expects the run to stop after some time T, with 10 drops.
2. They publish 10 to 19 after a pause longer than T. These frames must be saved: see
   [planned-stop-drops-rest](planned-stop-drops-rest.md).

Until T, every node has the same inputs in both, so it acts the same. A stop at T cannot be undone in the second: the script
has gone on, and readouts that see no active run publish nothing. A closed producer is no evidence either, because readouts
restart. So one of the two fails, and the first loses no data: the timeout of `--wait` names `--readout-ended`, which
supplies the missing fact, and `tfb run stop` ends the run too. The changelog has this as an upgrade step.

A second review, by a model, looked for an end that can be undone, like a provisional one. The next `run start` makes that final,
and `--wait` must not return before the frames have their outcomes, so it fails the second history too.

**Test.** `test_planned_end_waits_until_the_operator_says_that_the_readouts_have_ended` fixes the choice. A readout that calls `finish_run`
supplies the fact too: `test_planned_end_is_reached_once_most_readouts_have_finished`.
