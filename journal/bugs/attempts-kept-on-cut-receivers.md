# Open: frames wait for receivers whose data paths are cut

**Found by:** An independent tester of [late turns](../late-turns.md), a model. No release has it.

**How it showed:** With the data paths to 12 of 24 receivers cut, the p99 latency was about 855 ms, against 230 to 340 before that change. A pause of all replicas for 1.1 to 1.3 s then
dropped 3 to 8 frames, in five of five runs, against none. With 6 of 24 cut, the latency did not rise.

**Cause, by reading:** A failed attempt returns its turn, so each cut receiver becomes late. `FrameAssigner::must_keep_attempt` then keeps two of its attempts until half of the drop age,
as for a stalling host, although this receiver runs and reports the missing senders.

**Fix to try:** Keep an attempt only if its receiver has declared recent stalls. The change stays meanwhile, because without it a stalling receiver loses its share, which takes only one fault.

**Test:** None yet.
