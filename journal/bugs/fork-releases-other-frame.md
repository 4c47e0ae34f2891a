# A forked child ended its parent's hold on a frame

**Found.** An independent tester, a model, let a Python worker fork a child that exited normally.
The slot was reused, the parent read the next frame's bytes, and its release marked that frame as
reconstructed.

**Cause.** The child's destructors unlocked the slot on the open file description that it shares
with the parent. The release flag was then encoded for the slot's present frame, not the acquired
one. A child could also publish and poll with its copy of a producer.

**Fix.** `OwnerProcess` counts forks with `pthread_atfork`, so the check needs no system call. In a
child, calls that change the buffer throw, and destruction changes nothing. A release is encoded
with the table checksum of the acquired frame. A closed client unlocks explicitly, so that a living
child does not keep a second producer out.

**Rejected.** Closing the locks in the child would detect a killed parent sooner, but a child that
still reads the frame would then see it overwritten.

**Cost.** A program that creates a producer or consumer and then continues in a forked child must
create it after the fork.

**Tests.** `tests/unit/client/fork_test.cpp` (C++ and C), and
`tests/clients/test_client_processes.py`.
