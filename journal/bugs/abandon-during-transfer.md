# `tfb abandon` could take a frame that the senders were sending

**Symptom.** An independent tester, a model, suspected it from the code. A frame whose only holder was
down was listed as waiting for `holders`, although its owner was fetching it from the senders.

**Cause.** The classification ignored the senders' copy.

**Fix.** A frame waits for `holders` only if the senders have released it, or one is down.

**Cost.** None.

**Test.** `copy_policy_test.cpp`: `FrameThatTheSendersServeDoesNotWaitForItsHolders`.
