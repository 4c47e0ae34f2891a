# The HTML report omitted lost frames, and showed figures that were not measured

- **Found by:** an independent tester, a model.
- **Symptom:** A scenario with 30 lost frames had a green PASS. Concurrent runs had no `report.html`, and each report had the whole
  cluster's title and slots. A short run had an imbalance of 0.0%, and a dead farm an occupancy of 70%.
- **Cause:** The report omitted the release counts, printed defaults, and plotted the checker's upper bound of the slot use.
- **Fix:** It shows the counts, and a pass with failed or lost frames or an empty run is amber. `report.html` has every run. The plot counts
  saved, unreleased frames, and stays level between changes.
- **Cost:** None.
- **Test:** `test_html_report.py`.
