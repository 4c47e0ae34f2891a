# Occasional large frames cost receivers their share

**Found by.** An independent tester, a model.

**Symptom.** With one frame of 1.45 s on the wire among every 100 small ones, the lowest of 12 equal receivers saved
397 to 438 frames for a share of 500.

**Cause.** The turns that pass while a large frame occupies the link were forfeited, and only a failed path was
compensated. No link is quick enough for such a frame to leave time for a retry, so it goes to the fastest, and the
same receivers got it again and again.

**Fix.** Turns that are forfeited behind a frame of over four times the previous size are made up, by shorter strides.
Among nearly equal links, one whose receiver is still owed turns is chosen last. The lowest count was then 472, in one
run.

**Failed attempts.** The first version recorded large frames only where a turn is taken in order, which the choice of
the fastest link bypasses. It changed nothing.

**Cost.** Such a frame may get a link that is up to 60 ms slower than the fastest.

**Tests.** `LeaderTest.TheTurnsThatALargeFrameCostsAreMadeUp`.
