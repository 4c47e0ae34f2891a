# Full disks delayed a backup

**Symptom.** An independent tester, a model, found it. With 16 of 20 disks full, the first backup took
24 s.

**Cause.** Each write error doubled the frame's retry delay, although the next holder had another disk.

**Fix.** The delay applies only to holders whose latest attempt has failed, and a success clears that
mark.

**Cost.** Each full disk still costs one transfer, once per leader.

**Test.** `copy_policy_test.cpp`: `FullDisksDoNotDelayTheAttemptOnAnUntriedOne`.
