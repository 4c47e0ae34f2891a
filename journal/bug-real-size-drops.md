# Frames of the real size are dropped after a second delay (open)

**Found by.** Earlier audits and sweeps, by models.

**Symptom.** 25 of 1,900 new `real-size` seeds fail in release 0.2.0, and 26 in two builds with the other fixes of
flow control.

**Cause.** In 16 traced seeds, most frames had a 25 Gb/s link or a late retry, and met a second fault or a backlog.
[long-wire-times.md](long-wire-times.md) lists the kinds.

**Fix.** None. A second attempt beside the first would cover several of them, and was not built.

**Tests.** `test_open_flow_control_bugs.py`, as an expected failure.
