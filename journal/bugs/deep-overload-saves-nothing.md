# A deeply overloaded link saves almost nothing for seconds (open)

**Found by:** An independent tester, a model.

**How it showed:** Goodput was 74 to 85% behind one sender's link at 10% of its load (3 runs), and 59 to 64% behind a
shared link at 15% (4 runs). Release 0.2.0 had 29 to 81% on the shared link.

**Cause:** Unconfirmed. The window is sized for the offered rate until samples arrive, and the bytes of those attempts
then occupy the link.

**Fix:** Not attempted.

**Tests:** `test_deeply_overloaded_link_keeps_its_goodput` is an expected failure. Its simulations have a goodput of 80%
behind a sender's link at 10% of the load, and of 85% behind a shared uplink at 15%.

**At 4% of the load:** With 3 senders on links of 1 Mb/s and pieces of 30 kB at 100 Hz, nothing was saved from the first second until
17 to 19 s (3 runs). Release 0.2.0 resumed at 11 to 16 s (3 runs).
