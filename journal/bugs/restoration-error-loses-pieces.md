# An error in the restoration of a deleted buffer lost its pieces (open for a second deletion)

**Found by.** An independent tester, a model.

**Symptom.** Two senders on one tmpfs lost their buffers together. Each saw space for a copy, both ran out of it and exited, and all 300 saved frames were
lost (7 of 7 runs). So did one sender whose `pieces.buffer.new` was deleted during the restoration (2 of 2).

**Cause.** Any exception from the restoration ended the process, and with it the deleted file.

**Fix.** A sender with unreleased pieces repeats the restoration, which chooses again between a copy and a move. A move has already freed what it has
read, so it repeats each write. If its file then cannot get its name, it moves the content back first.
Repetition alone was not enough: two senders that copied only their pieces ran out of space together each time. Such a copy now becomes a move.

**Cost.** With a lasting error, the sender neither serves nor exits. A second deletion between the restoration and the reopening still loses the pieces.

**Test.** `test_restoration_is_repeated_after_an_error`.
