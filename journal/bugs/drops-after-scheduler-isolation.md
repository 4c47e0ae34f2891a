# Avoidable drops after an isolation of all schedulers (open)

**Found by:** an independent tester, a model.

**How it showed:** All schedulers were isolated for 1.9 s, with 12 receivers at 100 Hz. Beside 71 forced drops, the checker counted 8 to 12 avoidable
ones (`failover`), all `scheduler_unavailable`, in 3 of 3 runs. 0.2.0 had 11 to 13. Isolations of 1.6 and 1.8 s had none, and those of 2 s up to 4
(0.2.0: up to 7).

**Cause:** The receivers' control connections are in TCP's retransmission backoff when the isolation ends. In two traced runs, the senders reported within
30 ms of the election, and the first receiver after about 570 ms. One leader assigned the whole backlog at once, and the other only a few frames; both lost 9 or 10.
So flow control is not the cause.

**Fix:** None. A receiver keeps an unacknowledged connection for 3 s, and a sender for 0.3 s. The short timeout was not tried for receivers: their control traffic
shares a link with the frames, two losses in a row would close it, and a closed connection revokes their attempts. The drops are reported, and no saved frame is lost.

**Tests:** `KnownIssueConnectionsResumeLateAfterAnIsolationOfAllReplicas` is an expected failure in the simulator, where an isolation of 1.5 s drops frames and a stall of 1.5 s none.
`test_isolation_of_all_schedulers_keeps_the_other_promises` has the real case. It had 8 to 19 avoidable drops in 20 of 20 runs on busy CPUs, but the reconnection is a race, so it does not require them.
