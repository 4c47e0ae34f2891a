# The healthy receivers of a concurrent run counted as unable to take a backup

**Found by:** an independent tester, a model, as three regressions from [the separate pacing of runs](backups-shared-between-runs.md).

**How it showed:** A frame of one run was too large for the other run's links to carry without a delay. Each of these lost a saved frame, in every
one of 2 or 3 runs:

1. Each run had one host, and a worker hung until a ring was nearly full. The senders freed the frame with all copies on one host.
2. The run's only other receiver had a full disk. A dead owner's frames got no backup, because that receiver still counted as eligible.
3. The only holder of a running owner's frame was lost, and was not replaced.

**Cause:** Such a receiver was excluded, unless a list of conditions allowed it. `awaits_other_host` asked the same eligibility.

**Fix:** The default is the opposite. Eligibility no longer depends on another run, so no release or discard does. `HolderSelector` ranks the
receivers in three tiers: preferred, delaying another run, and faulty (a broken path, or a failure since the frame has needed a backup). One that
delays another run takes one transfer at a time, and none for a frame that is already on two hosts, which is the rule for every other copy.

| Tried or considered | Why not |
|---|---|
| One more condition, for a frame whose senders are full or have released it | It was the first fix. It covered 1 and missed 2 and 3. |
| Only a lower rank | Above 32 MiB a holder takes one frame at a time, and a run starts eight. The rest would go to the other run at once. So a frame waits for a preferred holder's capacity, up to `kBackupDelay` after it is due. |
| The delay ranks after any past failure | One old error would send every backup to the other run, and the holder could never clear it. |
| The delay also ranks within the faulty tier | After one error of the other run's receiver, only the full disk would be tried again. |
| Both backups may always delay another run | A run of two receivers would cost the other run frames in each stall, for a third copy. |

**Cost:** These backups can cost the other run frames: P7 goes first. A run whose receivers share one host now uses the other run's host as soon
as its frames are due, and not only when a sender is full.

**Tests:** `SlowOtherRunTest`.
