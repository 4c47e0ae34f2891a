# A leader that was behind got each report three times

**Found by.** A profile of a saturated leader, with 128 x 128 at 11,245 Hz on limited links.

**Symptom.** Decoding lists of senders rose from 1.1 to 5.5% of the leader's samples, and allocation from 6 to 10%. The follower went from
0.3 to 0.5 core.

**Cause.** A follower announces each receiver's report, and the leader asked for one that it had not seen 7.5 ms later. So it asked for
those in its own sockets as soon as it was behind. The follower sent its stored copy, in which each of a group's 32 frames has its own list of senders.

**Fix.** The leader asks only after it has read all of its input once, or after 60 ms. A follower packs the lists again.

**Cost.** If a receiver's path to a leader with a backlog fails silently, its first forwarded report is up to 60 ms later.

**Tests.** `LeaderLinkTest.AsksLateForAReportThatMayBeInItsOwnBacklog` and `ForwardsTheSendersOfAFrameGroupOnce`.
