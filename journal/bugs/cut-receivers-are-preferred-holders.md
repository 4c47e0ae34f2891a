# Receivers that the senders could not reach were the preferred holders

**Found by:** An independent tester, a model. Release 0.4.0 has it.

**How it showed:** The data paths to 60 of 72 receivers were cut, and a healthy one died with 20 saved frames. After 18 s, 6 to 8 of them had no backup.

**Cause:** The choice preferred few backups and an idle link, which the cut receivers had. Each had to fail once, after 2.5 s.

**Fix:** A receiver with a broken path to a running sender ranks last, as it does for a move. It stays eligible, since a copy from another holder may reach it.

**Test:** `ReceiversThatCannotReachASenderAreTheLastChoiceOfAHolder`.
