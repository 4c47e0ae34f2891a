# Open: a forced recovery makes a lost provisional end final

**Found by:** a model, by reading the code. It was shown in a unit test only.

**How it shows:** If the kept log ends before a stop without the senders, the stop is restored from the journals with a final
end. Frames that the readouts published beyond it are then in no report.

**Cause:** `plan_restoration` ignores `RunEndChanged`, and a journal checkpoint does not say that an end is provisional.

**Not fixed:** No attempt was made.

**Test**, expected to fail: `KnownIssueLostProvisionalEndIsRestoredAsFinal`.
