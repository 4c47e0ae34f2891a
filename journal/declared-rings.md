# A ring and the number of workers are declared

## The ring

While no other host can take a backup, the senders must choose between keeping a delayed frame's only remote copy and
unblocking a readout's ring. Release 0.3.0 estimated the ring from the published offsets, in 270 lines. Each fix produced a
counterexample: 20 expected failures in the end. Some released the copy although the buffer had space, which loses the frame
with one host's disks. A pool with a FIFO free list publishes exactly the offsets of a ring, so no estimate can be right.

| Option | Result |
|---|---|
| Keep estimating | Loses data, as above. |
| Declare the ring's bytes | Not built: the fill level would still come from offsets, with their padding, shared headers and parallel rings. |
| Let the readout report its fill level | Not built: it changes the client API and the buffer, and existing readouts would not call it. |
| Declare the ring's duration | Chosen. Publish times are in the buffer, so it holds across restarts of either side, for any layout. |

The age ends at the latest publication, not at the present: after a run's end nothing fills the ring, and the copy should stay.
Loans, descriptors and segments need no declaration, because the sender knows their exact use. It adds up the published loans
itself, so that libraries of 0.3.0 work too. Fragmentation and unpublished loans are not counted; the overflow then releases the frame.

**Cost:** in a farm on one host, an undeclared ring drops the frames of one overflow. `tfb config check` says so.

## The workers

With 8 workers of 12 s each, `config check` predicted a hold of 13.7 s from `1 / capacity_hz`, and the backup came after 28 s,
because the trigger also follows the farm's typical hold time.

| Option | Result |
|---|---|
| Remove the typical hold time | Not built: every frame of a stalled farm, or of an existing one with several workers, would get two backups. |
| Start backups when a ring is nearly full | Not built: the descriptors of a full farm set the same flag, and half of the farm would be copied. |
| Declare `worker_count` | Chosen. The check and the trigger call `get_processing_time` and `get_hold_limit`. |

Without the key, the check cannot know the processing time. It takes the upper bound, one worker per slot, and prints both ends.
A farm that falls behind as a whole still holds frames for longer than the check says.
