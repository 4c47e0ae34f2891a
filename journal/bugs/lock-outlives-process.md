# A restarted sender fails on the lock of its exited predecessor

**Found by:** a new cluster test, which kills a sender just after its start and restarts it at once.

**How it showed:** `waitpid` had returned, and the successor had the lock of the data directory. It still exited with
`another sender process uses pieces.buffer`. In 2 of 25 such kills, the buffer's lock stayed for another 16 and 32 ms.
It never did in 103 kills of a sender that had not created its buffer.

**Cause:** the lock belongs to an open file description, to which the mapping also refers. Whatever refers to the address
space of an exited process therefore keeps the lock. We did not trace that reference. The likely one is the kernel's
private futex table, whose resizing after a thread's creation waits for an RCU grace period; a reader of `/proc/PID` is another.

**Fix:** a sender and a producer wait for the lock for up to 1 s, as a node does for its directory. A second producer is refused
that much later, or after its `timeout`. Locks on a second, unmapped descriptor would end with the process, but would change how
every client forks and closes.

**Tests:** `SenderWaitsForTheLockOfItsPredecessor`, `ProducerWaitsForTheLockOfItsPredecessor`.
