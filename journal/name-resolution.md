# Name resolution

**Problem.** Lookups shared four threads, each failing dialer repeated its own every 2 s, and an answer was
reused for those 2 s. That was too many lookups for DNS while senders were down, and too few for a sender
that returned at a new address.

**Options.**

| Option | Result |
|---|---|
| The schedulers distribute the senders' addresses | Not built. A scheduler sees a sender's control interface, which need not be the one that its name selects, so pieces could take the wrong network unnoticed. A restarted replica would also send the whole table to every receiver. |
| A growing lookup period for each dialer | Not built. The load is still proportional to the down senders, and a sender that returns after an hour waits for the longest period. |
| One budget for each receiver, whose period grows with the farm; a lookup at once when a frame waits; a thread for each lookup; the last address in a file | Chosen |

One receiver, 240 senders that are down, and a DNS server that answers after 1 s and later at once; one run
each on a busy machine:

| | Before | After |
|---|---|---|
| Until every name is resolved | 60.5 s | 1.2 s |
| Later lookups per second, with a farm of four | 99 | 9.8 |
| The receiver's private memory | 0.9 MB | 4.9 MB, other changes included |

With 1,400 receivers the budget gives 0.7 lookups a second each, by calculation, where the old rule gave
139,000 a second in total.

**The file.** Concurrency does not help a sender that restarts while DNS is silent: one resolver timeout of
5 s is beyond the deadline. Its stored addresses do. They are used only after 100 ms, so that a name that
was pointed to another interface takes effect at a restart. A listener that cannot bind the stored address
waits for DNS, or it would exit before the answer, again and again.

**A wrong guess.** We expected lookups while dialing to be enough, and with four receivers they were. With
4 senders and 1,400 receivers, a sender that moved within 0.5 s cost no frame if its old address refused
connections, and 948 if it was silent, as that of a replaced machine is. Every receiver still had an
established connection, and needed a revoked attempt to give it up; each retry then met the next such
receiver. Now the probe for an overdue piece also looks the name up, from the budget. The old connection
stays until the new address has answered, so a wrong or early DNS record breaks nothing.

**A race with the replacement dial.** A receiver also dials a sender whose probe has had no answer for 320 ms. If that
dial began before the lookup had answered, it went to the silent old address, and the new address waited for its timeout
of 1.64 s. The test of a moved sender lost 1 to 4 frames in 26 of 60 runs on a busy machine. A changed address now ends the wait
for such an attempt: 0 of 60.

**A stored address that can still be bound.** If DNS answered after 100 ms and the name had moved to another interface of the
same host, the listener stayed on the stored address for good. On a busy machine, the test of a moved sender lost all 185 frames
after the restart. The listener now follows the answer of that lookup.

**Threads.** Each dialer's lookup had a thread, although concurrent lookups of a name were shared. At 600 x 3,000 with 187 receivers on a
machine, that reached the machine's task limit, and four of 16 machines could not start their processes. Requests for the same hosts now share a thread.

## Rules in detail

A peer may return at another address. Its name is looked up again as soon as a frame waits for it, and
otherwise while it is down; all receivers together make about 1,000 such lookups a second for the
senders. Keep the DNS records' time to live below 1 s if that must cost no frame.

A node stores each name's last address in its `data_directory`, and uses it if DNS fails or needs over
100 ms. Only a node with an empty directory, and an operator command, depend on DNS.
