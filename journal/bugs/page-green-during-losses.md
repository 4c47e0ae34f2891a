# The live page was green during losses, and showed old values as current

- **Found by:** an independent tester, a model.
- **Symptom:** It was green while one of two runs had no frames, and after 65 failed or lost frames. Without a majority it showed a running
  run, or no run and no senders. It named no node of a drop, raised false alarms after gaps in its samples, and lost its form after an
  oversized token. Long ids and labels broke the layout, and a drained, stopped receiver was a finding.
- **Cause:** The headline used the summed rate, and ignored the release counts, the nodes of drops and `answer.quality`. Rates were averaged
  over gaps.
- **Fix:** Green needs evidence for each run: its counter has grown, it has no failed or lost frame, and the diagnosis is complete and has
  none. A counter's change across a gap gives no rate, and utilisation is a median. `diagnose` omits the absence of a drained, empty
  receiver.
- **Cost:** With concurrent runs, the headline turns green one second after the page loads.
- **Test:** `test_page_states.py`, `test_live_page.py`, `StoppingADrainedReceiverIsAFaultOnlyIfItHoldsFrames`.
