# Jobs whose cluster file lacked a sender were shown as ready

- **Found by:** an independent tester, a model.
- **Symptom:** After a sender was appended, running jobs were ready, got attempts that all failed, and were diagnosed as `receiver_silent`.
- **Cause:** A receiver reports as disconnected only the senders that it knows. Only `run start` compared its sender count.
- **Fix:** A sender of the run that the receiver's file lacks is a broken path. The receiver is not ready, gets frames only as a last
  resort, and is diagnosed as `broken_path`.
- **Cost:** One comparison per path check.
- **Test:** `ReceiverWhoseClusterFileLacksASenderOfTheRunIsNotReady`.
