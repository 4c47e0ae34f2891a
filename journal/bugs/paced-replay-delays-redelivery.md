# A paced replay delays redeliveries

**Found by:** an independent tester, a model.

**How it showed:** With `tfb replay --data-directory --rate-hz 0.1`, an abandoned frame was offered again after 10.3 s,
against CL12. Without the option it took 0.5 s. Release 0.2.0 does the same.

**Cause:** `replay_to_consumers` sleeps until the next frame is due, and polls no worker meanwhile.

**Fix:** The replay waits for the due time in its polling loop. `--timeout` still counts from the due time.

**Cost:** A paced replay wakes every 0.1 s.

**Test:** `test_paced_replay_offers_an_abandoned_frame_before_the_next_is_due`.
