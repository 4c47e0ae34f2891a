# Messages in bounded parts

**Problem.** A sender's snapshot and summary, its first status, and Raft's snapshot were each one message that grew with the unreleased
frames or the backlog. The I/O layer closed a connection at 4 or 64 MiB, and the peer then asked for the same message again.

## A sender's snapshot

| Option | Result |
|---|---|
| Larger limits | Not built. Encoding a million frames holds the Raft thread for many election timeouts, twice for each of three replicas. |
| Freeze the frames, and send them in parts | Not built. The backlog of decisions covers 2 s, so a slower transfer ends too late to be continued, and each frozen copy lives as long as its slowest reader. |
| List the live frames in order, then those that have changed meanwhile, then the other fields | Chosen. The last part is at the present position, so it needs no backlog. The replica keeps a cursor and the changed keys. |

The changed keys come from the events, which are also all that a sender in the stream learns. A change without events clears the
backlog, and that starts each transfer again. A process that is not the registered one ignores the frames, so it gets none, and a
sender sends receipts to one replica only. A restart therefore costs one transfer, where it cost up to six.

## A sender's summary

The sender copies it at the first request, and the leader requests each part of that copy. The timeout applies to each part. A window was
not built: the leader decides nothing else meanwhile.

## A backlog of pieces

A piece past its deadline can only be dropped, so it has its own queue, behind the others. The leader tracks 16,384 such frames for
each sender and ignores more, so the sender keeps 8,192 unanswered at most. If none gets an outcome for `drop_margin`, it goes on.

While the readout publishes, the backlog gets a small share, and the leader drops it as one gap once the new frames have passed it.
Three first attempts failed at 20 kHz with 1.7 million overdue pieces:

- Reporting at the leader's pace cost it 4 us for each overdue frame, so it shed over half of the new ones.
- Each overdue frame moved the readouts' position back, so the gap was never dropped. The position now orders them by publication.
- The sender visited the whole backlog at each expiry and each full status. The latter took so long that it changed its replica, which
  needs another full status. Both now start at a cursor, and a long drop is applied in slices.

| Option | Result |
|---|---|
| Report the backlog as ranges | Not built. Scattered ids have no ranges, and a drop's reason needs each frame's age and senders. |
| Report the newest pieces first, so that a stop knows the end | Not built. The newest may be strays, and the leader would still have to know when the report is complete. |
| A stop waits while `has_unreported_pieces` | Chosen. Repeated pieces do not set the flag, so pieces that the leader ignores cannot defer a stop forever. |

## Raft's snapshot

The follower answers each chunk with the bytes that it has. The library asks for the transfer again every 500 ms, which now only resumes
one that has stalled. The log, the write queue and the file share one immutable buffer.

## Everything else

A receiver's report is decoded and stored as a whole, and its size follows that receiver's slots and backups. Above 1 MiB, the connection
splits and joins a message, and does not count it against the queue's limit. This removes the cycle of closed connections, but not the
cost of such a message.
