# A replay overwrote a held frame, or a receiver's buffer

**Found.** An independent tester, a model, repeated a replay while a worker held a frame, which
changed that frame and aborted the replay. A replay also deleted the buffer of a running receiver
whose directory had once served a replay.

**Cause.** The replay took all slots as free, and trusted a leftover `replay.lock`.

**Fix.** It leaves held slots to their workers. It takes a node's lock on the directory, and refuses
one with an `identity`. A node refuses a replay's directory, whose recorded frames can have the ids
of real ones.

**Cost.** A replay's directory must be deleted before a node first starts there.

**Tests.** `tests/clients/test_client_processes.py`, and `tests/cluster/clients/test_buffer_replacement.py`.
