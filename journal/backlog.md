# A backlog must not be assigned at once

**Problem.** `data_loss.toml` passed at a tenth of the shape and in the simulator, and failed at the
full shape: 16 avoidable drops, 613 late outcomes, 297 receivers out of balance. The ledger showed why.
When the replicas returned, the senders still held 1.7 s of frames. The leader assigned 601 of them
within 100 ms, which is 144,000 pieces. The machine saturated, no attempt made progress for 80 ms, 941
were revoked as silent, and each retry added 240 pieces. It took 2.3 s to recover. The simulator has no
shared CPU, so it could not see this.

**A fixed limit on open attempts** would cure it, but real frames take 170 to 700 ms on the wire, so 60
to 250 open attempts are normal there. Any constant is wrong for one of the two cases.

**Pacing by the backlog's own arrival rate** needs no constant of that kind. While frames leave oldest
first and faster than they arrive, none gets older than the first, so pacing costs no maximum latency.
The leader assigns freely up to 24 open attempts, and beyond that at 1.25 times the arrival rate.
That part is open loop: at 1.5 times, a machine that other jobs kept busy saturated again (51 drops).

**The first pacer did not work.** It measured the gap between a frame's first piece and that of the
newest frame assigned so far. One inherited frame, whose age the new leader underestimated, counted as
newest, and 436 frames went out at once: 87 `transfer_timeout` drops and 181 late outcomes. The rate
now comes from the span and the count of the frames that wait.

**The failure detector changed with it.** A silent receiver used to be excused only if no receiver at
all had reported. Now any stalled attempt is excused until a later one is saved, and the timeout grows
to 1.5 times the longest stall that a recently saved attempt had. With the broken pacer, this alone cut
the `receiver_silent` revocations in that scenario from 941 to 3 and ended the balance violations.

**Also found there:** a restarted replica served no node until its ledger had synced, which takes up
to 500 ms. Serving needs only the applied log; voting still waits for the ledger.

**Near saturation, oldest first is the worst order.** With the cluster limited to about one core, the
audit saw one outage tip it into a lasting collapse: 0 to 30% of the frames saved for 60 s, against all
before. Every attempt went to the frame nearest its deadline, and expired half built. After an attempt
has expired, the leader now skips the frames that have less than twice its time left.

**What ten minutes of random faults added** (full shape, seed 1, 134 faults, on a busy machine: 58
avoidable drops and 6 receivers out of balance). Nearly all came from five senders killed for 1.1 s
while 31 receivers were limited to 1 Mbit/s.

- The stalled attempts filled the 24 unpaced ones, so the backlog drained at only 1.25 times, and frames
  stayed older than 1.2 s for six seconds. Attempts that a later one has overtaken no longer count.
- The grown stall timeout then used up what time such a frame had left. It is now at most a quarter of it.
- The slow receivers got their turn back and took the oldest frame each time. After two failures in a
  row they are passed over for old frames.
- 1,010 receivers had not redialled the restarted senders after 300 ms and became suspects, so the rest
  ran the virtual clock forward and healthy receivers forfeited a turn. They now have 1.2 s, and a sender
  that has just returned causes no revocation.
- One frame, complete at 1.33 s, was skipped because attempts that had expired for another reason had
  raised the required time to 400 ms. Those no longer count, and the limit is 300 ms.

## Frames that cannot finish

On 40 machines, the leader spent 0.45 s after a majority outage on frames with under 250 ms left, and saved
none: it learned the required time only from the first expiry. It now also uses the age of the oldest
pending attempt (`80197ad`). The audits before and after differed too much in other ways to show its gain.
