# A stop without the senders timed out, or hid frames

Found by an independent tester, a model, in the first fixes of run control. After a power failure only the schedulers
returned, and `run stop` timed out, where 0.2.0 stopped the run. If a leader had seen the senders exit, the stop succeeded,
but the frames that their readouts had published since were in no report.

**Cause.** The end had to be chosen before its evidence existed. Senders whose hosts are down look like ones that are cut off
and still take pieces. Going on after a delay left frames out of a clean report, and waiting may never end.

**Fix.** The command waits for silent senders for half of its timeout, and then stops the run at a provisional end, which
keeps the report from being final. When the senders have returned, the end moves up to the id that over half of the readouts
have reached, and the added frames are dropped. A sender tells whether that id follows its predecessor, so that a stray does not
raise the end. The next run, the removal of a sender or `--drop-incomplete` makes the end final as it is.

The first half of the senders to return decided at first. An independent tester, a model, showed that a dead readout or one with
wrong ids among them then set the end. It now stays provisional while the absent senders could still change it.

The end covers only [the frames before the stop](provisional-end-covers-later-frames.md).

**Cost.** Such a stop takes 2.5 s, or 30 s with `--wait`, unless `--timeout` is given. The ledger has one more type of record,
and a stopped run can get another `run_changed`. Frames are still in no report if the end becomes final before the senders
return.

**Tests.** `ProvisionalEndTest`, `test_run_stops_without_an_option_if_only_the_schedulers_return` and
`test_report_counts_frames_published_while_the_senders_had_exited`.
