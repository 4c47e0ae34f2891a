# After an election, a stop took senders that were cut off for exited ones

Found by an independent tester, a model. The report was clean, and lacked 300 frames.

**Cause.** A new leader has only the committed condition of a sender. Its predecessor had committed `disconnected`
also when the connection of a silent sender timed out.

**Fix.** Such a sender stays `silent`. The diagnosis had already ignored that second condition.

**Cost.** If most senders fall silent and then exit, a stop needs an option also after an election.

**Test.** `test_stop_after_an_election_waits_for_senders_that_fell_silent`.
