# A forced recovery made a lost provisional end final

**Found by:** a model, by reading the code. It was shown in a unit test only.

**How it showed:** If the kept log ended before a stop without the senders, the stop was restored from the journals with a final
end. Frames that the readouts had published beyond it were then in no report.

**Cause:** The senders did not get `RunEndChanged`, and a journal checkpoint did not say that an end is provisional.

**Fix:** They get it, and a snapshot and a checkpoint have the flag. The restoration repeats the provisional end and its confirmation.

**Cost:** One byte in a checkpoint. The journals do not say which senders were down, so the drops beyond a restored end name all.

**Test:** `RestorationPlan.AProvisionalEndAndItsConfirmationAreRestored`.
