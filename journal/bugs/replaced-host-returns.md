# A replaced scheduler machine ran beside its successor

**Found by.** An independent tester, a model.

**Symptom.** A new machine had taken over a scheduler's host name. The repaired old one booted and kept running, and a
stop of one other replica then dropped 203 to 430 frames.

**Cause.** A scheduler compared only the text of its address, which was unchanged. Each of the two processes replaced
the other's connection to the peers, so the leader swapped their ids again and again.

**Fix.** Each connection between replicas begins with a process token. If a peer has dialed one token and accepted
another, it probes the dialed process. An answer shows that both run, and the accepted one, which does not have the
address, is told to exit with status 4. A dead or paused predecessor does not answer, so it ends no successor.

**Failed attempt.** At first any peer gave that verdict. An independent tester, a model, cut off two of five replicas
and replaced one: after the repair, the other still had its connection to the old process, and ended the successor. A
connection to a former address now counts for nothing, and the peer or the dialed process must be the leader
(`test_replica_without_a_leader_does_not_end_a_process_as_duplicate`).

**Rejected.** A scheduler that dials its own address would reach itself where its host name resolves to a loopback
address.

**Cost.** One message for each connection. If the old process was never stopped and the peers still reach it, the new
one exits.

**Tests.** `test_second_scheduler_with_the_same_name_exits`.
