# Facts that `diagnose` had to guess

| Problem | Chosen | Rejected, without a trial |
|---|---|---|
| A retry just after an outage of the schedulers can be a reconnection or a pause. | The receiver reports by how much its event loop has missed a deadline. It wakes every 25 ms for 2 s after a link change, so that an idle loop sees a short pause too. | A permanent 25 ms timer: 56,000 wake-ups per second for 1,400 emulated receivers. Recording every pause: a loaded host would fill the ledger. |
| Replicas that restart every 3 s each measure a receiver's silence from 0. | `RecordSilence` adds it up in the state, without a ledger record. The absence is then an ordinary condition, which `status` shows too. | A record per unheard receiver and term: up to 2,800 records per slow reconnection. |
| A repeated registration hid the restart that the lost one had recorded. | The process remembers that it replaced another during a run, and repeats that with its age. | The age alone: the recovered log may lack the run's stop, and would put a later restart into the run. |

Any open condition of a sender, such as `silent` on a loaded host, also hid its restart. A registration proves the restart, so now only
`disconnected` stands for it.
