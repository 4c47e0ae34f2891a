# One revocation rule

**Problem.** Eleven rules decided a revocation, with timeouts capped at values that a real frame exceeds. Each
building receiver reported every 20 ms, so a frame on a 25 Gb/s link cost 35 reports at each replica, and any delay
cost more.

**The rule** follows TCP's RACK: an attempt is lost if a later one has arrived, and it is later than that one was by
more than the reordering seen recently. The receiver says when its next news is due, so the leader needs no model of
undeclared links. Milestones double the elapsed time, which is two or three reports for a declared link of any rate.

Decisions, with what failed:

- **The forecast end as the due time** revoked attempts that were slow but moving, again and again, since each retry
  met the same bottleneck. The due time is now the promised milestone, and a slow attempt is revoked only if a retry
  would end sooner.
- **Learning the lag only from saved attempts** cannot learn a lag at which attempts are revoked. After a 0.5 s pause
  of a sender at 80% load, 148 attempts that waited in its queue were revoked, and the maximum latency was 780 ms. With
  the sender's queue delay in its status there were none, and the maximum was 542 ms (the first 23 s of that scenario).
- **Under CPU overload** receivers look silent. Adding the mean duration to the timeout cut the revocations in 10 s
  from 322-573 to at most 1, and raised the goodput from 72-205 to 237-301 frames a second (four machines, one run each).
- **A first backoff of 80 ms** gave a receiver with a broken path a second frame sooner than the old 150 ms did. It
  starts at 160 ms and grows by half.

Control traffic that grew with a fault is gone: the report of every receiver when a replica's connection closed, the
probes of a new leader to all building receivers, and the senders' repeats of every waiting piece. A follower now numbers
what it forwards, and senders repeat only after a gap.

A second attempt on suspicion was not built. It would save the 60 ms of the timeout in a total of two wire times, but
needs two open attempts per frame in the replicated state.
