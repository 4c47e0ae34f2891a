# The saved frames of a stopped concurrent run found no owner, or the wrong one

**Found by.** Five independent testers, all models.

**Symptom.** After the manual's calibration sequence with a lost receiver, its frames waited for `slot` beside idle receivers, or healthy ones
failed without a second receiver. They also waited if the run's other receivers were shut down or restarted into another run. After a
calibration had reused the partition, its workers got the frames of the stopped physics run.

**Cause.** The frames belonged to a partition index. See [the design record](../saved-frame-owners.md).

**Fix.** They belong to their run: `OwnerRanking` and `SavedFrameQueue`. `tfb status` names the full or down receivers that they wait for.

**Cost.** A few bytes in each receiver's record. A stopped run's frames prefer its former receivers, also if the next run has more.

**Tests.** `SavedFrameOwnerTest`.
