# A due turn waited for seconds while senders stalled

**Found by:** A model, in [a run on separate machines](../separate-machines-after-stalls.md#with-injected-stalls). No release has it.

**How it showed:** A receiver lost two attempts to its stalls, and got the next one 3.6 s later. It saved 13 frames for a share of 15.14.

**Cause:** Every frame that was assigned before its last piece avoided the receivers with two failures in a row, and ignored the limits of the balance window. That suits the frames of a sender's outage, which have
little time for a retry. But while senders stall, most frames are assigned that way: three quarters in the simulator, with stalls for 30% of the time. Only a save ends the avoidance, so the receiver waited for a frame that was both complete and young.

**Fix:** A frame that is assigned during a stall avoids those receivers only from the age at which a complete frame does. The run on separate machines was not repeated.

**Test:** `AReceiverThatHasFailedTwiceGetsItsTurnFromEarlyAssignments`.
