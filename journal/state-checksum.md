# The replicas compare checksums of their state

**Problem.** Raft keeps the logs equal, not the states. After one upgrade, three replicas had
[three different release totals](bugs/release-totals-differ-after-upgrade.md), and only a tester's look at the metrics showed it.

## Who is right

| Option | Result |
|---|---|
| The leader logs its checksum, and a follower that differs exits | The first plan; the command was added and removed again. A diverged leader would end both healthy followers, and again at each replay. |
| Compare at fixed log positions | A replica that refuses one command has other positions, and might never be compared. The Raft index does not depend on the state. |
| Each replica sends its latest 16 checksums to the others, and a majority decides | Chosen. It adds nothing to the log. Without a majority, both sides of a mismatch wait. |

The outvoted replica exits and marks its directory. Installing a snapshot instead would keep its ledger, which the wrong state
wrote, and destroy the evidence.

## Cost

The checksum is the XXH3 of the snapshot's encoding, so it covers each new field without further code. With 8,400 frames, 1,400 receivers and
240 senders, that is 634 kB and 1.8 to 2.6 ms of CPU (8 runs, on a busy machine). The interval is a power of two that grows with the state:
1,024 entries at that size, or about 2 us per entry. An incremental hash would need a call at each change of the state, and a
missed call is the kind of bug that it should find. Neither that nor hashing a part at a time was built; the latter would shorten the pause.

**Limit.** A replica acts on a wrong state for up to one interval. To prevent that, a majority would have to apply each entry before
any replica acts on it, which adds a round trip to every decision.

## Snapshots of earlier formats

They lack some fields, and each replica's is of another entry, so correct replicas differ after an upgrade. Resetting those fields needs a
complete list of them, and would discard the position gaps that earlier journals are tested against. Instead, the first `BeginTerm` of version 4 carries the leader's
whole state, which all adopt. A replica with another position or ledger length keeps its own, and is then outvoted.

**Tests.** `tests/cluster/recovery/test_diverged_state.py` changes one replica's log. Every simulator seed fails on a mismatch.
