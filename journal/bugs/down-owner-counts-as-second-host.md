# Both backups stayed on one host while the owner was down

**Found by:** an independent tester, a model, as a lead from the code. A unit test confirmed it.

**How it showed:** Two backups on one remote host settled a frame, which happens if the third host has no capacity at that moment. They still did
after the owner's machine was lost, so the loss of that one host, at any later time, lost the frame.

**Cause:** `get_protection` counted every backup outside the owner's host, whether or not the owner was up.

**Fix:** A frame whose owner is down counts its backups like one without an owner, so it gets one on another host if the farm has any.
The senders still free it 3 s after its first remote backup: the sizes of the rings assume that.

**Cost:** One more transfer for such a frame. If every further host fails its writes, the frame has one backup instead of two on one host.

**Test:** `CopyPolicyTest.BackupsOnOneHostGetASecondHostWhenTheOwnerIsDown`.
