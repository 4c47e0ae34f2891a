# A receiver's wake-ups and packets

## Problem

Without frame groups, every piece costs packets and wake-ups, and an idle virtual CPU makes each wake-up dear. In `production.toml` the
receivers had about 3.6 of the 12.5 cores of senders and receivers, against a target of 0.75 of that sum. The wide shape (600 x 3,000 at
1 kHz) failed on separate machines, whose tunnels are limited by packets.

**Method.** A 32-core virtual machine on which compilers at idle priority filled every CPU. No CPU slept, so senders and receivers took 6 to
8 cores instead of 12.5, and **the price of a wake-up on a quiet machine is not in these figures.** Counts are reliable. "Full" is
`production.toml` for 18 s without faults, measured from second 8; "tenth" has a tenth of its receivers and rate, on four cores.

A trace of one receiver showed 50 wake-ups per paced frame:

| Cause | Per frame |
|---|---|
| Polls at a third of the remaining wire time, overdue checks and progress checks, each on its own timer | about 32 |
| Four views, each from three replicas | about 7 |
| A thread every 2 s that looks for backup files in an empty directory | about 6 |
| Heartbeats, worker checks that miss them by a few ms, and the release | about 5 |

**The limit** with today's protocol is 9 progress checks, 4 views, 3 heartbeats, the frame's first and last bytes, and the release: 19.

## Changes

| Change | Its own effect | Runs |
|---|---|---|
| A. Sleep for the wire time of the missing bytes, at most 20 ms; the poll shares the progress check's wake-up | 55 to 29 wake-ups; 0.18 to 0.14 and 0.16 core | Tenth |
| B. Checks of an empty backup directory back off; the worker check moves to the heartbeat | 29 to 27 wake-ups after 8 to 15 s. The back-off begins at 8 s, so a long run gains more (not measured) | Tenth |
| C. Prefetch the watches and connections of one poll | The program's own symbols: 20.7 to 19.0% of the samples. One run each, so not established | Tenth |
| D. A reserve in the receive buffer | Spurious retransmissions: 36 to 0.6 per frame | Tenth |
| E. One replica sends the views from 750 Hz, also without groups | 11.4 to 3.8 views, and 48 to 36 packets per frame between receivers and replicas | 4 x 3,000 at 1 kHz, two runs each |

| Full | Receivers, cores | Senders, cores | Receivers' wake-ups | Segments | Retransmissions | p50, ms |
|---|---|---|---|---|---|---|
| Before | 2.38, 2.37 | 5.58, 5.47 | 50, 50 | 1,429, 1,432 | 19, 20 | 231, 226 |
| A to C | 1.97 | 5.65 | 27 | 1,450 | 25 | 231 |
| A to D | 1.87 | 5.72 | 26 | 1,470 | 0.4 | 223 |

The counts are per frame. The receivers need 0.79 of their time, but the sum only 0.96: on one machine, a prompt acknowledgement is processed
in the sender's `sendmsg`.

With unlimited links (`crashes.toml`, measured likewise, one run each), only B and C apply: 17.9 to 14.6 wake-ups per frame and 1.01 to 0.94 core in the
receivers, with the same segments and latency. The first 9 s of `slow_links.toml` went from 128 to 102 wake-ups, also with the same latency.

### A: the poll

The declared link cannot complete a frame sooner than the wire time of its missing bytes, so a third of that was needless caution. It stays
where the bound is wrong or the sockets may fill: under grants, for incomplete frames, and with pieces above 32 KiB. A receiver's first frame
of such pieces can lose one sleep. The sockets are now read before every progress check, so stall detection sees fresher data than before.

**Costs.** A probe for an overdue piece leaves up to 20 ms later while other pieces arrive. An emulated link passes a burst of 16 KB at once,
which beats the bound: a tenth of `backlog_scans.toml` had a p50 of 52.6 ms instead of 48 to 52. Waking one chunk earlier made that 49.9 and
50.7, against 47.9 and 49.2, at 7.8 wake-ups per frame instead of 10.7.

In 9 s of `fast_links.toml`, A to D had a p99 of 1,092, 1,309 (177 drops) and 439 ms, against 358, 358 and 1,587 without them: on the busy
machine, both versions sometimes fell into mass revocations. With a faster leader, neither did. A alone then had a p50 of 277 and 281 ms
against 276 and 278, and maxima of 335 and 379 against 333 and 353.

### D: acknowledgements

Linux acknowledges a second packet at once only if the window that it would advertise is not below the previous one (`__tcp_ack_snd_check`).
After one piece, the window has grown to the whole buffer, so unread packets shrink it. A capture showed about a third of the pieces waiting for
the read or for the 8 ms timer. The sender's tail loss probe comes after 4 to 8 ms, so it repeated a packet of every twelfth piece, and A
made that more frequent. On a link that is paced full, those packets are latency.

| Option | Result |
|---|---|
| Lower `TCP_WINDOW_CLAMP` by a quarter | Worse: 58 retransmissions per frame. An advertised window never shrinks, so every acknowledgement waits until four more pieces have used it up |
| Set the clamp when dialing | Not built: the first full packet resets it (`tcp_measure_rcv_mss`) |
| `SO_RCVBUF` | Not built: it ends the automatic growth that large pieces need |
| Enlarge the buffer through `SO_RCVLOWAT`, and keep the clamp | Chosen. A bulk transfer afterwards still grew the buffer to megabytes |

A connection's first piece still draws such probes. A piece now has 2.0 acknowledgements instead of 1.8.

### E: views

This is the [view filter](view-filter.md) without its delayed releases. **It costs up to 30 ms after a follower's fault:** with three such
faults, the maximum was 100 and 102 ms instead of 73 (the other run without it was disturbed: 248). With leader faults too, it was 199 and
287 ms instead of 216 and 236. The simulator's leader kills had 47 ms either way. The full shape keeps three copies: there they are 2% of
the packets, and they hide a stalled replica host.

## Not done

- **Groups of two frames in the wide shape.** They would halve its packets, but break the balance promise. A receiver's count in a window
  is then even, so it misses a share *s* by up to 2 frames, which exceeds 10% for *s* below 20. The wide shape's 18.3 happens to fit (18 or 20),
  but 18.1 does not, and no slack would be left for a retry.
- **One acknowledgement per piece.** It must wait for the piece's end, and the loss probe cannot be switched off for one socket. A connection
  would need about five pieces, or 20 s, to learn the longer round trip. It could save about 5% of the sum. A real network card's GRO merges
  such packets anyway, which the emulated links prevent.
- **One read for a header and its payload.** Both `recvmsg` calls together have 5% of a receiver's samples outside the copy and the
  acknowledgement, and the first one's cache misses would stay.

## Wrong guesses

- That a receiver woke for each packet. It already polled; its timers just did not coincide.
- That system calls dominate. It makes 5.7 per piece, but the profile is flat cache misses: the copy has 14%, sending acknowledgements 19%, `epoll` 9%
  and `TCP_INFO` 4%.

## What stands in the way

A paced piece is 3.2 packets and 2 acknowledgements on a connection that was idle for 4 s, whose state is in no cache. With unlimited links, a
frame's 700 segments are 240 pieces, 240 acknowledgements and about 170 between senders and replicas; its 106 wake-ups in the nodes are 68
for the senders' batches, 20 in the replicas and 18 in the receivers. Fewer batches cost latency.

In the wide shape, pieces and their acknowledgements are 1,200 of about 1,400 packets per frame. Plain TCP holds that rate on separate
machines with little margin, and tfb had 2.8 packets per piece there ([where the time goes](where-the-time-goes.md)). By arithmetic, E removes 1% of
all packets, and a tenth of each replica's. With 15 to 50 ms of delay on four paths in ten, a sender also wrote one needless tail probe per ten
pieces, because any acknowledgement refunds a probe; that is unchanged. Only a transport without an acknowledgement per piece, or a weaker
balance, would halve the packets.
