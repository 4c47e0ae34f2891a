# Avoidable drops after an isolation of all schedulers (open)

**Found by:** an independent tester, a model.

**How it showed:** All schedulers were isolated for 1.9 s, with 12 receivers at 100 Hz. Beside 71 forced drops, the checker counted 8 to 12 avoidable
ones (`failover`), all `scheduler_unavailable`, in 3 of 3 runs. 0.2.0 had 11 to 13. Isolations of 1.6 and 1.8 s had none, and those of 2 s up to 4
(0.2.0: up to 7).

**Cause:** Not established. In one ledger, the new leader assigns the oldest frames of the backlog, and drops each about 30 ms later,
when the next is as old. Receivers or senders may still be reconnecting then.

**Fix:** None was attempted. The drops are reported, and no saved frame is lost.

**Test:** `test_isolation_of_all_schedulers_causes_no_avoidable_drop`, an expected failure that is not strict, because the reconnection is a race.
