# No frame was saved behind a sender's link at a tenth of its load

**Found by.** An independent tester, a model, in the [fix for cut data links](window-stays-small-after-data-cut.md). With other
queue sizes, release 0.2.0 collapses too.

**Symptom.** With 0.25 s per piece and a queue of 0.75 s, 7 of 8 runs saved nothing until the run ended.

**Cause.** The bytes of expired attempts filled the link's queue, so the sender seemed cut, and the window stayed too large. Later, two
attempts at a time started with only the allowance left. Each waited behind the bytes of the previous ones, and expired too.

**Fix.** A cut discards samples only in a farm that is not overloaded. If even the least window is overloaded, a frame needs the mean
duration plus the allowance; the youngest is always tried. Four runs then saved all that the link carries, and one with 0.5 s per piece 96%.

**Failed attempts.** Preferring young frames only while nothing is saved gave 29 to 33%, because each save ended that. The mean
duration without the allowance gave 71% in three of four runs.

**Cost.** A data link that is cut during an overload still shrinks the window.

**Tests.** `CpuOverloadTest.FramesAreSavedIfEvenTheLeastWindowIsSlow`.
