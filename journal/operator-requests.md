# The leader decides each operator command

## Problem

Eight known bugs had one form. The client read a status, decided, and sent up to three requests. So `restart --first-frame-id` was refused
after it had stopped the run, `undrain` was refused after its commit, and a status from a term that had not begun named healthy senders. Each
`--wait` had its own predicate on the status, and two of the three were wrong. A second client would have had to copy all of it.

## Decision

One request, which the leader checks and commits as one entry. Its result carries the `WaitRequest` for its goal, which the client only repeats.

| Question | Options | Choice |
|---|---|---|
| Atomicity | Entries were cut at 512 commands, so a drain of 1,400 receivers took three (found by reading). One command for many receivers would fix only that request. | `Leader::propose_commands` marks a group that no cut divides. |
| A retry after a lost reply | The client pinned run ids, which protects starts but lets a retried drain undo a later undrain, and lets a committed request be refused. | The state keeps the tokens of the last 256 requests, with message and goal. It keeps no node names: 256 results of 1,400 names would be about 3.6 MB of snapshot. The repeated result says so in a warning. |
| Who starts a pending run | In the transition that stops the old run, the start would lack a `run_uid`, and the leader would handle the stop's event with the next run already in its state. | The state holds it, and any leader starts it in its next step. A restoration cancels it, because the lost decisions may have. |
| Which runs `stop --run-id N` ends | Only the automatic continuations, as before: after an `--include`, it exited with 0 while data taking went on. The whole series: `restart --run-id 2; stop --run-id 1 --wait` would end run 2. | Those that change the senders. The first version stored that in `is_automatic`, which a restoration would have turned into a false automatic exclusion; it is a field of its own. |
| `undrain` outside the run's selection | A refusal would prevent preparing the next run. | It ends the drain, and names those receivers in a warning instead of as "in service". |
| A sender at a new address | Comparing its address with the leader's cluster file says nothing about the receivers' files. | It is unreachable if no receiver that is up has a connection after the longest redial delay. The first version tested only failed dials, and its test failed: the receivers reported the connection as closed. |
| A sender without a readout | Its first piece is no evidence, since a readout may wait for an active run. | The sender tests the producer's lock every 0.1 s, and reports it. An inclusion waits for it if the run can complete frames, and otherwise warns. Waiting in a run with a dead sender delayed its replacement, and dropped the 4 waiting frames of that test. |

The client still expands name ranges against the known names, and fixes the id of the latest run when the command starts. Neither can become
false later. A refused start or inclusion may have committed a test of the data paths, which changes no run and no receiver.

## Detailed behaviour

The cases behind the rules of docs/operations/operations.md, as of release 0.4.0.

### Open starts

Without `--first-frame-id`, a run begins at the first frame that all readouts publish for it, so a
free-running counter causes no drop. Its `first_frame_id` reads 0 until that is settled, at most 1.7 s
after that frame if another follows it. A readout that
begins over 1.7 s before the others has its first pieces dropped; they count as no frames of the run. If the readouts count from 0, the run begins there. A stop or a restart waits until
that is settled. The schedulers remember the
1,024 highest run ids, and refuse any id below those, or below the last run before an upgrade from 0.1.

### A stop without the senders

Readouts can publish while their senders are down. So if most senders are, `run stop` first waits for them: for half of
its timeout, or for 1.7 s if a leader saw them exit. It then stops the run at the newest known frame, and names them.
That end is *provisional*, and the run's report is not final, until:

| Event | The end |
|---|---|
| Enough senders return to show how far over half of the readouts had come at the stop | Moves up to that frame. The added frames are dropped as `missing_piece`, or are `unknown` if no clock shows that they preceded the stop. |
| `tfb run stop --drop-incomplete`, the next run's start, or the removal of one of its senders from the cluster file | Stays. A start first waits about 0.3 s for senders that have just returned. |

A run with an open start and no frame gets its `first_frame_id` at the same time. With `--drop-incomplete`, the end is final at once.

### Commands after an outage

A command that depends on whether a node is up needs evidence. Without it, the command waits, and exits
with 3 and the nodes' names if its timeout comes first.

| Node | Is up | Is down |
|---|---|---|
| Sender | Heard in the last 0.18 s | Silent for 0.18 s, and for 1.2 s since the last election |
| Receiver | Heard in the last 3 s, and no probe is unanswered | Silent for 3 s, or for 1 s after its connection closed; and for 3 s since the last election |

A receiver is ready for a sender only while its data connection to it is open.
