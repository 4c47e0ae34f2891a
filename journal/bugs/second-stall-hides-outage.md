# A second, short stall of the leader made drops name a healthy sender

**Found by:** An independent tester, a model.

**How it showed:** The only replica was paused for 1.7 s, ran for 2 ms, and was paused for 0.1 s. The frames that expired were dropped
as `missing_piece` of a healthy sender.

**Cause:** The leader remembered only its latest stall, which explained too little of a frame's age.

**Fix:** It also keeps the stall that covers most of the last drop age.

**Cost:** None.

**Tests:** `ShortStallDoesNotHideTheLongOneBeforeIt`.
