# One leader, slot classes by job, and asserted invariants

## Problem

- Five classes were named as if they led: `LeaderTerm`, `Leader`, `PartitionLeader`, `Supervisor` and `RunSupervisor`. `Replica` called
  three of them, and had to know their order within a step.
- `SlotTable` had 760 lines in four files, and any of its methods could write any of a slot's 25 fields.
- The three roles had 12 assertions, of which the sender had one. They now have 53.

## The leader

`Leader` owns the term, and is all that `Replica` calls. Its components are in the [architecture](../docs/internals/architecture.md#inside-a-replica).

| Option | Result |
|---|---|
| Merge the five classes | Rejected: about 1,100 lines in one class, and the policies' tests would need a Raft log. |
| A proposer that has only the state and the queue, beside the policies | Rejected: a policy must see a command's effects before the next command, so the two would call each other. |
| `CommandProposer` owns the frame policies; its queue and its report handling are classes of their own | Chosen. |

## The slots

`SlotTable` only stores slots. Seven classes act on them, and each calls only those below it.

| Option | Result |
|---|---|
| Each class has a private vector of its state per slot | Rejected: emptying a slot would have to call every class, also those above the caller, and a forgotten call would leave state to the next frame. |
| One struct for each job within `Slot`, written only by that job's class | Chosen. `slot = {}` still resets everything. The compiler does not enforce the ownership. |

## Assertions

They stay on in release builds, and take constant time. Each follows from the node's own code, whatever its peers send. Not asserted:

- That a batch's positions ascend, or that a view's keys are unique: those are inputs.
- That the tracker's age order has as many entries as it has frames: that depends on the content of a restored state.

One assertion guards stored data in the replicated state: a saved frame is never dropped. It exempts the entries of earlier formats,
which must keep their effect.

Proving the assertions showed one way in which an input could break an existing one. A frame waits in the redelivery queue because it has
exhausted another receiver, and a recovered log lacks that failure. The frame was then offered, stayed in the queue, and its second offer
aborted the receiver. The first offer now removes it from the queue.

## Evidence

The `--trace messages` output of 320 simulator seeds, 1.5 GB, has the same checksums before and after the three changes: seeds 1 to 120 of
the default profiles, and 1 to 25 of `jobs`, `extents`, `runs`, `permanent` and the four recovery profiles. Their effect on speed was not measured.

No assertion failed in 2,699 further seeds, of every profile but `full-shape` and `real-farm`. One seed fails a check, as it did before:
`jobs` 71000068 drops a frame as `no_bandwidth`.
