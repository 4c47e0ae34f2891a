# A restarted sender released the last pieces of a continued run after a recovery

**Found by:** the simulator: `recovery` seed 50005121 and `recovery-runs` seed 8710915.

**How it showed:** Run 2 continued run 1, and the readouts kept stamping their pieces with 1. A recovery lost both runs, and the log had
another run 1. A sender restarted before it reached that log. The log restored the saved frames of run 2, but the sender reported their
pieces as `unknown` and released them. Their receiver had lost its buffer, so no copy was left. Both seeds have this one cause, and one
rollback is enough.

**Cause:** The buffer stores the stamped key. A restarted sender maps it to the frame's run only with the catalog of its first snapshot,
but it applied the lost decisions before that. Its journal names frames by their own run. So it took the pieces for those of the replaced
run 1. For the same reason it released a piece that it had to keep as a file, if the log had another run 2. No seed had shown that.

**Fix:** If the first snapshot is of a log that has lost the journal's point, the sender first gives each recovered piece the key that the
journal has for it (`SentFrameIndex`). It then has the keys of a sender that has not restarted.

**Cost:** One lookup for each recovered piece, once after a recovery.

**Tests:** `lost_series_test.cpp`, and both seeds.
