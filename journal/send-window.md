# The send window behind an overloaded link

**Problem.** The first `SendWindow` let a write stop counting after 20 ms without an acknowledgement, or as soon as a
later one was acknowledged, and took every gap for the path's delay. Behind a queue, both are normal. The window grew
until the link's 100 ms queue overflowed, the sender's status was lost with the pieces, and the leader took it for down.

Frames saved per second in the steady state, with one link at half its need (48 are possible), one or two runs each.
Each row includes those above it; the leader's rules also changed between the first two.

| Change | One sender's link | An uplink of four |
|---|---|---|
| None | 15 to 18 | 2 to 8 |
| A write with recent progress keeps counting | 29 to 33 | 37 to 41 |
| While the window is full of delayed writes, only 160 ms count as a stall | 48 | 40 to 45 |
| The rate is averaged while it is full | 39 to 43 | 42 to 48 |
| More writes only while the total rate grows with them | 45 to 50 | 41 to 47 |

The fourth row helped the uplink, because each sender had taken a burst at the uplink's whole rate for its own. It probably
hurt the single link through the first rule for slow receivers, which doubled the number of writes whenever they exceeded the
window twofold. That rule exists because undeclared 25 Gb/s receivers need 250 open writes where the window allows 14: the
simulator dropped 72% of the frames without it.

**A long path cannot be told from a queue by its delay.** The window uses the history: a silence that follows prompt
acknowledgements is a longer path, and one that follows a full window is a queue. A wrong guess is corrected by the
test of the last row.

**A 400 ms round trip** also closed all three control links of the sender, whose user timeout is 300 ms. That cost 1.1 s
and 1,420 of 2,858 frames. `e75bf93` had kept one link in the same test, as far as we can tell by luck. One link now keeps
the long timeout: no drop, and a maximum of 972 ms against 1,437 ms.

**Large pieces.** Given a whole 9 MB piece, TCP filled the bottleneck's queue by itself. While the window is congested, a
write is now limited to a share of it, and the rate is sampled at each write as well as at each poll.

## A backlog behind the host's own link

After a pause of 1.2 s at 80% load, the congested window was shared among all 116 waiting pieces, so the oldest expired. The shares exist
for slow receivers. While the sender's own link is busy, none is slow by itself, so only the 8 oldest pieces now share the window.

`tfb-simulate farm --senders 8 --receivers 140 --rate-hz 100 --sender-load 0.8 --faults sender-pause --sender-outage-s 1.2`, three seeds each:

| Rule | Pieces of 100 MB: drops, maximum ms | Of 270 MB |
|---|---|---|
| Before | 0 to 5; 1,692 to 1,711 | 0 to 6; 1,638 to 1,721 |
| 8 shares behind a busy link | 0; 1,403 to 1,447 | 0; 1,621 to 1,661 |
| 2 shares | The same | The same |
| 8 shares, and only pieces within 1.5 wire times of the oldest, once that is 1.1 s old | 0; 1,402 to 1,506 | 2 to 13; 1,709 to 1,724 |
| The same at any age | 0; 1,402 to 1,506 | 0 to 3; 1,681 to 1,720 |

The last two were the plan, and needed an outage detector and two constants. They probably leave the link idle while the oldest pieces wait for their schedules.

Pieces of 50 kB never had shares, and take 1,389 to 1,419 ms under every rule. On real TCP they lost 1 of 3,000 frames in one run before the change, and none in one after it,
which is no evidence of a gain.
