# The checker took a blocked receiver for a healthy one

**Found by.** An independent tester, a model.

**Symptom.** Without an injected fault, a reconstruction of 25 times the usual length blocked its receiver, which
missed its share by 15 to 19%. The checker failed the run.

**Cause.** The scheduler was right: such a worker is hung by the documented timeout, and P5 does not cover a faulty
receiver. The checker knew only the faults that the launcher injects.

**Fix.** The checker takes a receiver as unhealthy from the time at which its worker's own record exceeds the worker
timeout until 5 s after that frame is done. It reads nothing of the scheduler's for this.

**Cost.** None.

**Tests.** `test_checker_hung_workers.py`.
