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
