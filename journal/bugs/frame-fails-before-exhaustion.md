# The history check missed a worker exit of a frame that returned to its former slot

**Found by:** A sweep of about 7,000 seeds of the simulator's `extents` profile.

**How it showed:** Seed 50206523 ended with "P7: frame ... fails, but is not exhausted".

**Cause:** The check was wrong. One worker exits with the frame on receiver 1, which is then retired. Three exit on receiver 0, and the frame
moves as exhausted to receiver 1, which has returned with its slot and that slot's count. Two more exit there. That makes three on each of two
receivers, as P7 requires. The check began its count again at the move, and so had two.

**Fix:** The check also counts the exits on each receiver, until the frame leaves that one as exhausted. It requires `max_delivery_count` of
them, as before.

**Tests:** `simulation_exhausted_frame_returns_to_its_former_slot`.
