# Who owns a slot or a piece when either process can die

**Problem.** Node and client die independently, at any instruction. A paused worker must keep its
frame, an old copy of the buffer must deliver nothing, and a wild pointer in a client must not hurt
the node. The options below were compared by reasoning; only the chosen ones were built and timed.

## Frames

| Option | Verdict |
|---|---|
| A state word with compare-and-swap, plus a heartbeat or a process id | No system call. But a heartbeat cannot tell a pause from an exit, process ids are reused and differ between containers, and a worker could overwrite the state of other slots. |
| A Unix socket per worker | Reports an exit at once. But ownership ends with the connection, so a receiver restart needs a second mechanism. |
| File locks, and a read-only mapping | Chosen. Ownership lives in the kernel and outlasts the receiver. A lock at the receiver's random token proves that an offer is live. |

The cost is about ten system calls per frame: 11 µs for an acquisition and a release with 240
pieces, against a frame every 3.9 s. An exit raises no event, so the receiver tests the locks once a
second, and at once when a new worker attaches. `inotify` would raise one, but its default limit is
128 instances per user, and one test machine runs 1,400 receivers.

## Pieces

Here the rate is 85,714 a second on one test machine, so there is no system call: 1.0 µs for a loan,
a publication and both events. Rings alone would need a transaction between the ring and the table
to survive a kill. Instead each field has one writer, results carry their piece's sequence number,
and rings are hints. A restarted sender advances the event count by a whole ring, which makes the
producer rescan; that one line replaces a generation protocol.

A buffer from before a reboot is discarded. Its payload was never synced, and checksums are computed
when a piece is sent, so a torn piece would be delivered as valid. Keeping it would need a checksum
and a sync in every publication.

**Wrong guess.** The first corruption test filled the producer's tables with random small numbers.
It found nothing, and an assertion on its coverage showed why: no descriptor ever passed validation.
It now publishes valid pieces and then changes 20 words.

## Python

`ctypes` over the C interface, not pybind11: no compiled module per interpreter version, and the C
interface is tested with it. It costs 13 µs per piece and 160 µs per frame of 240 pieces, against a
period of 2,800 µs.

## Client behaviour in special cases

- A sender learns the latest 255 ranges of frames that got `kOverflow`; older ones are dropped as `missing_piece`.
- A piece gets `outside_run` before its run starts. If a run that contains the frame starts afterwards, the ledger drops the frame with
  that reason.
- After a resize, views of released frames read as zeros. After a deletion, the failing `acquire_frame` of a consumer without frames frees
  the old buffer's space, and its region reads as zeros too.
- In a forked child, publishing, polling, waiting, acquiring and releasing are misuse. Closing the client or exiting does not affect the parent.
- In Python, an exception at the end of `with frame` abandons the frame, unless it is released already.
- A receiver's restart neither causes nor loses a `RunEnd`. A waiting monitor polls every 2 ms.
- The sender validates a private copy of each descriptor. It does not send a piece whose descriptor was damaged later, since a restarted
  producer reuses that memory.

## Cost of the interfaces

After `ninja -C build`, `PYTHONPATH=python python3 bench/clients/time_clients.py` times each
interface against a stub node that answers at once, three times in alternation. On a 32-core AMD
EPYC virtual machine with other load:

| Microseconds: median (worst) | Piece bytes | C++ | C | Python |
|---|---|---|---|---|
| Loan, publish and poll both events | 4,096 | 1.1 (1.1) | 0.6 (1.1) | 13.3 (14.8) |
| The same, writing every byte | 4,096 | 0.8 (1.1) | 1.1 (1.1) | 12.7 (13.2) |
| Acquire, list 240 pieces, release | 4,096 | 11.2 (11.9) | 11.4 (11.7) | 152.2 (211.9) |
| Loan, publish and poll both events | 9,000,000 | 1.0 (1.0) | 1.1 (1.1) | 11.8 (13.5) |
| The same, writing every byte | 9,000,000 | 144.8 (145.2) | 144.5 (147.1) | 122.9 (142.3) |
| Acquire, list 240 pieces, release | 9,000,000 | 10.6 (11.2) | 11.2 (12.3) | 153.5 (157.6) |

The written pieces stay in the CPU's cache here, since each is released at once.

`bench/clients/hold_rate.py` runs a readout and eight workers of each interface on one cluster. At 11,245 Hz with 256-byte pieces, three runs of 10 s saved
every frame. A readout took up to 3.5 µs per piece in C++ and C, and 18 µs in Python, which limits a Python readout to about 55 kHz.
