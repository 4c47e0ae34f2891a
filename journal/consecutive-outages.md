# Consecutive sender outages

**Problem.** At 16 x 140, `--random-faults 3` kills one sender for 1.84 s and pauses another 60 ms
later. A frame was assigned only when complete, so the second sender, which had been up for the frame's
whole life, had sent nothing. Attempts already kept their pieces; they began too late.

A faster drain of the backlog only narrows the window: no drain fits into 60 ms, and an unpaced one
[collapses](backlog.md). So an incomplete frame now gets an attempt while its missing senders are down.

| Assigned from the age of | Dropped | Avoidable | Violations |
|---|---|---|---|
| Never | 498 | 20 | 7 (the wrong sender named) |
| 0.94 s | 244 | 0 | 0 |
| 0.24 s (chosen) | 64 | 0 | 0 |

One run each, of 75 s. The first choice was the latest age that meets the 1.2 s of the definition, to
leave short outages unchanged. The audit then found frames whose second outage began at 0.9 s. The
leader needs 0.18 s to know that a sender is silent, so 0.24 s is close to the minimum.

**What it must not cost.** A long outage keeps about 500 such attempts open.

- Their receivers send no progress reports, which would be 25,000 per second at each replica.
- They send no probes, which would load a saturated sender and close the connections to an isolated one.
- A sender that returns without its pieces frees their slots at once, for the complete frames.
- A frame needs most of its pieces: in simulator seed 41874, a stray id got an attempt.
- A late readout gets no early attempt: omitted pieces would take slots for frames that cannot finish.

At the full shape, six sender outages of 0.6 to 6 s in 75 s caused no avoidable drop and no violation.
The balance was 9.7%: five receivers were 1.3 frames off in the windows that began during the double
outage. With 0.94 s and the first four outages it was 6.2%.

Those 1.3 frames are the reordering: the attempts of up to 1.46 s are saved in the order in which their
receivers reconnect. A share below 13 does not tolerate that, so we first let the age follow the smallest share,
up to 0.94 s (`7abe98a`). The audit, whose smallest share is 9.8, then had 81 avoidable drops in one
episode (compound seed 611). The age is 0.24 s again, and the order is restored at the other end: a
finished attempt waits for early attempts that are older by more than the smallest share tolerates.

The ledger has two more records for each frame that such an outage drops.

## The handshakes after a restart

Two senders restarted on a slow host had cost about 1,100 frames ([scale.md](scale.md)). In `0d5d4d4`,
an idle receiver whose redial is refused waits until one stride after its latest frame, so handshakes
arrive in the order of the turns. The test has 2 x 1,400 nodes on a busy machine, 64-byte pieces, and
one sender behind `limit_link` that is killed for 0.3 s. Without the kill, 2 Mbit/s drops nothing.

| Link | Dropped, redial at once | In turn order | Also no new connection after a cancel |
|---|---|---|---|
| Unlimited | 0, 0, 0 | 0, 0, 0 | |
| 4 Mbit/s | 98, 6, 3, 4 | 0, 382, 0, 0 | 0 |
| 3 Mbit/s | 1,697, 854, 2,250, 749 | 480, 2,000, 1,334, 2,176 | 437, 888, 578 |
| 2 Mbit/s | 1,895 | 1,998 | 2,641 |

**It was removed** (`6c4acd4`). Every frame goes to another receiver, so even a perfect order needs 357
handshakes per second and sender, which is all that the slow host managed. It helps only just above that
rate, collapsed once there too, and delays readiness and the detection of a broken path by up to 4 s.
Below that rate the leader would have to admit the dials and give the connected receivers several
frames each, against P5.
