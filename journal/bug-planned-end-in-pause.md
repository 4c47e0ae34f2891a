# A planned end inside a pause is not reached (open)

Found by an independent tester, a model, in the first fixes of run control. A free-running counter passed the
planned end during a pause, and the readouts published nothing beyond it. The run stayed `stopping`.

**Cause.** The leader sees the same as in a pause after which these ids still come, and dropping them then
loses data.

**Fix.** None is possible without a message from the readouts. The timeout of `--wait` names
`--readout-ended`, and `tfb run stop` ends the run too.

**Test.** `test_planned_end_whose_last_ids_no_readout_publishes_is_reached` is expected to fail.
