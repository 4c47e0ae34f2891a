# Design records

Commit ids between releases 0.3.0 and 0.4.0 may be absent from this repository, because most of that history was squashed.

Each record has one decision: the problem, the options that were tried with their figures, what failed, and the choice. A record describes
the code of its time; the [manual](../README.md#manual) describes the present.

[bugs/](bugs) has one note for each investigated bug, named by its symptom. The open ones are in [known issues](../README.md#known-issues).

## Scheduling and balance

- [scheduler-state](scheduler-state.md): How the leader knows which assignments are in flight.
- [control-fan-out](control-fan-out.md): How decisions reach 1,640 nodes.
- [view-filter](view-filter.md): Why a receiver gets its views from one replica.
- [multi-frame-turns](multi-frame-turns.md): Assigning several frames in one turn.
- [frame-groups](frame-groups.md): Frame groups between the scheduler and the receivers.
- [credit-in-bytes](credit-in-bytes.md): Extents for frames of varying size.
- [leader-load](leader-load.md): What the leader does near its own capacity.
- [leader-frame-cost](leader-frame-cost.md): The leader's CPU time per frame, and the costs that `tfb config check` assumes.
- [load-limiter](load-limiter.md): Why the leader holds frames by its backlog, and not by its utilisation.
- [status-merging](status-merging.md): The leader's cost per piece, and the latency on limited links.
- [leader-threads](leader-threads.md): A thread for heartbeats in long steps, and one for the nodes' sockets.
- [scheduler-priority](scheduler-priority.md): The replicas' CPU priority.
- [small-farms](small-farms.md): Balance with few receivers and small shares.
- [slow-hosts](slow-hosts.md): Keeping the share of receivers on slow hosts.
- [late-turns](late-turns.md): Making up the turns that stalls cost, without a burst.
- [slowest-frame](slowest-frame.md): Slow hosts, stalled senders and the time until a retry.
- [returning-receivers](returning-receivers.md): Spreading a backlog over receivers that return.
- [uplink-accounts](uplink-accounts.md): Moving frames away from a slow uplink.

## Flow control and drops

- [admission](admission.md): One admission controller in place of three rules.
- [path-isolation](path-isolation.md): Keeping one path's delay out of what all paths share.
- [overload-evidence](overload-evidence.md): Why a stall counts for the base duration, and not as a queue.
- [revocation](revocation.md): One rule for revoking an attempt.
- [backlog](backlog.md): Why a backlog is not assigned at once.
- [majority-recovery](majority-recovery.md): The backlog after the loss of a majority.
- [consecutive-outages](consecutive-outages.md): Building frames through consecutive sender outages.
- [long-wire-times](long-wire-times.md): Frames that have time for only two attempts.
- [flow-control-seeds](flow-control-seeds.md): What failing simulator seeds changed in flow control.
- [drop-attribution](drop-attribution.md): Which nodes a drop names, and the record of what frames wait for.
- [tuning-constants](tuning-constants.md): The constants outside the two tuning headers.

## Transfer and connections

- [incast](incast.md): Grants against offsets, when all senders answer at once.
- [pacing](pacing.md): Pacing by schedule, with grants as the fallback.
- [send-window](send-window.md): The send window behind an overloaded link.
- [path-round-trips](path-round-trips.md): A round trip for each path, and reordering that is no loss.
- [large-pieces](large-pieces.md): Moving 9 MB pieces.
- [paced-large-pieces](paced-large-pieces.md): The cost of pacing 9 MB pieces.
- [group-transfer](group-transfer.md): Transferring a frame group.
- [control-connections](control-connections.md): Recovering control connections after a partition.
- [data-connection-recovery](data-connection-recovery.md): Recovering a data connection within the stall timeout.
- [connection-replacement](connection-replacement.md): Replacing connections behind a shared queue.
- [recovery-traffic](recovery-traffic.md): Keeping recovery from overloading the host that it waits for.
- [dial-window](dial-window.md): Connecting a farm to a sender host that is short of CPU.
- [dial-backoff](dial-backoff.md): Why probes, not dials, saturated a sender's host.
- [name-resolution](name-resolution.md): When host names are looked up and stored.
- [view-parts](view-parts.md): Large views in parts.
- [bounded-messages](bounded-messages.md): How snapshots, summaries and backlogs travel in parts.

## Consensus and recovery

- [consensus-elections](consensus-elections.md): Election timers.
- [election-chains](election-chains.md): Why short terms save nothing, and how long followers wait for a stalling leader.
- [consensus-log-file](consensus-log-file.md): The consensus log on disk.
- [consensus-recovery](consensus-recovery.md): Replicas that return with an old or empty disk.
- [restart-record](restart-record.md): Restarting a replica under its own id.
- [replica-replacement](replica-replacement.md): Replacing a replica at a new address.
- [state-checksum](state-checksum.md): How replicas compare their states.
- [lost-decisions](lost-decisions.md): Decisions that no replica has; partly replaced by the next two.
- [history-summaries](history-summaries.md): Restoring lost decisions from the senders' summaries.
- [copy-claims](copy-claims.md): Claims and verdicts for the copies of lost decisions.
- [ledger-storage](ledger-storage.md): Ledger storage and queries.
- [codec-lengths](codec-lengths.md): Why each encoded struct has a length.
- [sliced-state](sliced-state.md): How a replica encodes and copies a large state without a stall.
- [epoch-branches](epoch-branches.md): A bounded lineage that forgets no election.

## Saved frames and workers

- [backups](backups.md): Backups of saved frames.
- [backup-deadline](backup-deadline.md): Scheduling backups by their deadline.
- [declared-rings](declared-rings.md): Why a ring and the number of workers are declared.
- [stored-identity](stored-identity.md): Identifying a copy by its content.
- [saved-frame-recovery](saved-frame-recovery.md): Saved frames that were wrongly recorded as lost or failed.
- [worker-faults](worker-faults.md): Moving frames away from hung and failing workers.
- [redelivery](redelivery.md): Serialized redeliveries, which wait outside the slots.
- [redelivery-delay](redelivery-delay.md): Healthy frames that failed with their killed workers.
- [loss-attribution](loss-attribution.md): Guessing which frame caused a lost delivery; replaced by serialized redeliveries.
- [duplicate-names](duplicate-names.md): Two processes with one name.
- [backup-planner](backup-planner.md): The backup planner with thousands of slots and concurrent runs.
- [saved-frame-owners](saved-frame-owners.md): Which receivers get a saved frame without an owner.

## Clients and buffers

- [client-ownership](client-ownership.md): Who owns a slot or a piece when either process can die.
- [piece-integrity](piece-integrity.md): Trusting a piece buffer after a restart.
- [repeated-pieces](repeated-pieces.md): Telling a repeated piece from a first one.
- [sender-restart](sender-restart.md): Restarting a sender with a large buffer.
- [buffer-page-faults](buffer-page-faults.md): Page faults and huge pages in the shared buffers.
- [run-end-events](run-end-events.md): Telling workers that a run has ended.

## Runs and operation

- [run-start](run-start.md): Where a run begins.
- [run-bounds](run-bounds.md): One definition of a run's bounds.
- [run-continuation](run-continuation.md): Changing the senders of a run, and of the cluster.
- [sender-sets](sender-sets.md): Excluding and including senders within a run.
- [concurrent-runs](concurrent-runs.md): Several runs on disjoint nodes.
- [batch-jobs](batch-jobs.md): Receivers as batch jobs.
- [operator-requests](operator-requests.md): Why the leader decides each operator command.
- [http-api](http-api.md): The HTTP API and the live page.
- [diagnosis](diagnosis.md): The order of the findings of `tfb diagnose`.
- [diagnosis-records](diagnosis-records.md): Records that replace the guesses of `tfb diagnose`.
- [stored-operator-facts](stored-operator-facts.md): Stored facts for the status, the alerts and the diagnosis.
- [measured-speed](measured-speed.md): Measuring the farm's real capacity.
- [platform](platform.md): One build for Debian 12 and AlmaLinux 9.
- [sender-identity](sender-identity.md): Stored sender ids and membership follow the run descriptors.
- [run-declarations](run-declarations.md): What ends `finish_run`, an exclusion and an assignment.
- [api-access](api-access.md): Who may use `tfb api` without a token.
- [archive-completeness](archive-completeness.md): How a run's start and an archive's end are known.

## Speed and scale

- [baseline](baseline.md): The figures of the first complete version.
- [performance-0.1](performance-0.1.md): The figures of release 0.1, and the runs after flow control.
- [performance-0.4](performance-0.4.md): Every run behind the figures of release 0.4.0.
- [performance-after-0.4](performance-after-0.4.md): Every run of four workloads after the speed work, alternately with 0.4.0.
- [performance-0.5](performance-0.5.md): Every run behind the figures of release 0.5.0, alternately with 0.4.0 and the first version.
- [scheduler-cost-after-0.4](scheduler-cost-after-0.4.md): Latency, drops and CPU time before and after the changes for stalling hosts, also under a real-time load.
- [where-the-time-goes](where-the-time-goes.md): Phases, waits and work per piece beside their limits, on one machine and on many.
- [speed](speed.md): CPU time and the highest rate at the full shape.
- [event-loop](event-loop.md): The event loop, and the scheduler's wake-ups.
- [paced-path-cpu](paced-path-cpu.md): CPU time of the paced path.
- [cost-per-packet](cost-per-packet.md): A sender's cost per packet and per wake-up.
- [wake-ups](wake-ups.md): A receiver's wake-ups and packets.
- [sender-cost](sender-cost.md): A sender's cost per piece outside the transport.
- [scheduler-memory](scheduler-memory.md): A replica's memory in long runs.
- [separate-machines-0.5](separate-machines-0.5.md): Release 0.5.0 for one hour, and in three runs of 100 s.
- [separate-machines-after-stalls](separate-machines-after-stalls.md): The full shape after the work on stalls, with and without injected ones.
- [separate-machines-0.4](separate-machines-0.4.md): The fast shape, the wide shape and the one-hour run on starved machines.
- [scale](scale.md): Feedback loops that only separate machines showed.
- [prior-art](prior-art.md): The designs of other experiments.
- [release-backlog](release-backlog.md): Many releases at once, in bounded steps.
- [unreleased-frames](unreleased-frames.md): The limit of unreleased frames, and what holding them costs.

## Testing

- [simulator](simulator.md): The deterministic simulator.
- [simulated-links](simulated-links.md): Finite links in the simulator.
- [recovery-profile](recovery-profile.md): A simulator profile for recoveries that lose decisions.
- [rare-seeds](rare-seeds.md): Stricter rules of the simulator, and the causes of its rare failures.
- [launcher](launcher.md): Launching 3,283 processes and leaving nothing behind.
- [network-emulation](network-emulation.md): Emulating links and network faults.
- [emulator-cost](emulator-cost.md): Keeping the emulators out of the measurement.
- [checker](checker.md): The checker of a run's records.
- [forced-drops](forced-drops.md): One rule for forced drops, and the check of goodput.
- [test-tools-at-11-khz](test-tools-at-11-khz.md): Emulators and checker at 11 kHz.
- [release-0.5](release-0.5.md): The final check of release 0.5.0.
- [test-stages](test-stages.md): The order of the test stages.
- [test-races](test-races.md): Races in the C++ tests, found with injected stalls.
- [audit](audit.md): The independent audit.
- [history-check-0.4](history-check-0.4.md): An independent check of the promises, on the records of clients under faults.
- [scenarios-0.4](scenarios-0.4.md): Scenario runs before release 0.4.0, and what viewers cost.
- [source-review](source-review.md): A review of defaults, stored formats and dependencies.
- [role-structure](role-structure.md): One leader, slot classes by job, and asserted invariants.
- [checker-review](checker-review.md): An independent review of the checkers, and six earlier leads.
- [operations-profile](operations-profile.md): A simulator profile for operator procedures with pending frames.
