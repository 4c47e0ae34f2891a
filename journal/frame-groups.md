# Frame groups between the scheduler and the receivers

**Problem.** At 11,245 Hz, [turns of several frames](multi-frame-turns.md) had 2.8 frames on average, although 63 were
allowed. Their limit was the allowance over the attempts' base duration, so they shrank just when CPU time was scarce. Each
step of the leader ended one, and retries had none. Every release was a report to three replicas, two forwarded copies, and three views.

**Roofline.** A message costs a replica 5 to 10 µs in the kernel. With one report and one view per release, that is 0.1 to 0.2 core
before any work. A group of 32 frames that a worker processes in 0.64 s needs about 8 of each, so 2,800 a second, or 0.04 core. The three transitions of a
frame, applied twice on the leader, are map operations of about 1 µs: 0.07 core. So about 0.1 core is the limit of this design.

## Measurements

8 senders and the 256 receivers of the fast shape, 11,245 Hz for 6 s, so 67,469 frames. These are single runs on a 32-core machine with
a load average of 110 to 150 from other work. The counts are reliable; the times are too high, and show only the direction.

| Version | Frames per group | Saved | Three replicas, µs per saved frame | Receivers, µs per saved frame |
|---|---|---|---|---|
| Turns | 2.8 | 27,016 | 330 | 570 |
| Groups, and the leader's bounded steps | 9.6 | 29,094 | 250 | 380 |
| Delayed releases, packed lists, range commands, notices, one lock query | 22.2 | 64,797 | 130 | 190 |
| The final rules, with the [group transfer](group-transfer.md); two runs | 29.4; 29.3 | All; all | 135; 110 | 125; 115 |

The changes of one row were measured only together. One run between the last two rows saved only 19,196: at a load average of 170, its
531 processes got 2.4 cores in all. There `create_view` was 0.8% of the replicas, and `AttemptMonitor`'s checks of late attempts led the profile.

The last two runs had maximum latencies of 76 and 414 ms. In the second, the leader's thread took 0.55 core and each follower's 0.26, which is five times the
roofline. The kernel had 42% of the replicas' samples, allocation 11%, and walks and erasures in `std::map` at least 8%.

## Decisions

- **A group has no record of its own.** It is a sequence of consecutive attempts on one receiver. The transport and `AttemptMonitor`
  infer it, and the state has no rule for it. So nothing has to split a group when one of its frames is dropped, revoked or moved.
- **Range commands are an encoding.** `pack_ranges` merges adjacent commands if the range reproduces them field by field, and `apply_command` expands it. The policy
  still proposes single frames. This shortens the log, and saves no transition.
- **An attempt has its group's wire time.** With a frame's own, a group of 0.25 s exceeds half of the allowance and looks like a queue.
- **A revoked group is one failure.** Per frame, the first two revocations doubled the receiver's timeout twice, which kept the other frames
  for 240 ms, and 32 failures gave it the longest backoff.
- **Groups begin before the rate is measured.** That takes 80 ms, in which single frames would need 230,000 writes in the fast shape. The
  frames so far are a lower bound of the rate. The farm's capacity would be simpler, but would group the first frames of a slow run too.
- **Releases wait unless a report doubles a scarce credit.** The first version reported at once whenever the credit was below one group.
  Behind a backlog most receivers are over half full, so every release was a message again, and `create_view` led the replicas' profile with 7%.
  A full receiver still reports its first free slot at once, which P6 needs.
- **Followers send notices.** A receiver cannot know that its path to the leader has failed in one direction, but the leader knows what it lacks. Without
  a direct path, a report takes one more round trip between the replicas. Followers still keep every report, so a failover is unchanged.

## Not done

- Releases are ordinary `SlotReport`s of about 30 bytes, five per report. A bitmap would save no message.
- Every replica still sends every view, and a view lists every frame of its receiver. Both make a lost view harmless. But a view of a group has about 1 KB,
  so three copies take a fifth of a simulated link of 8 Mbit/s, and a link of 2 Mbit/s drops frames.
- Half of the slots is less than the former limit for small buffers: 3 frames instead of 5 with 6 slots. That cost was not measured.

## The full shape

The first 12 s of the fast shape with a leader kill, on one 32-core machine, alternately with 0.3.0. Each run offers 134,938 frames.
In all but the last run, the virtual CPUs waited 80 to 117 s for their host.

| Version | Saved | Elections | Senders' cores | Busiest replica |
|---|---|---|---|---|
| 0.3.0 | 0, 605, 383 | 17, 10, 18 | 19.9, 18.2, 20.0 | 0.64, 0.63, 0.64 |
| With groups, packed messages and load admission | 9,165, 6,533, 65,579 | 5, 10, 1 | 12.8, 14.9, 12.9 | 0.59, 0.74, 0.74 |

In the last run, every outcome came within 0.92 s, and all drops named the scheduler. The emulators took 5.3 cores and the receivers 1.7.

## The rules in release 0.4.0

From 1 kHz, one turn covers a *group*: frames of one run that wait together, and get consecutive attempts on one
receiver. They share each sender's packets and the receiver's views and reports. Every frame keeps its own attempt,
digest, outcome and ledger records, so a drop, a revocation or a move can take any frame out of its group.

A group has at most half of the receiver's slots, 4% of its share of a 60 s window, and 0.25 s of wire time or half of the
time that its first frame has left. With a mean piece above 14 KiB, it has at most one frame per kHz. Frames wait up to `batch_period` for a full group. Retries form groups too,
and a receiver whose latest attempt has failed gets a single frame. The flow control counts frames. It gives each the wire time
of its group, and takes a revoked group for one failure.

In the log, one *range command* stands for the assignments, saves or releases of consecutive frames, and applies them one by one.
Views and reports list a group's senders once. While a receiver's workers have further frames, the report of a release
waits up to 100 ms for the next ones, unless the reported credit is below one group and a report would double it.

Such a receiver gets each view from one follower. The followers rank differently for each receiver, and the leader ranks last; a replica withholds
its views while the receiver echoes those of a higher one. It sends one if an assignment or a probe is unanswered for `replica_timeout`, or if a
report lacks a change of that age. A release waits for the next view, or for the first report after 0.5 s.
