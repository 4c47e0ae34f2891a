# Pieces were stored under the wrong sender ids

**Symptom.** An independent tester, a model, found it. Receivers restarted with a reordered list of
senders before the schedulers did. Refetches and backups that were open then stored each piece under the
position of its connection. All checksums passed.

**Cause.** A view named a frame's senders by their ids in the log, and the receiver took them for
positions in its own cluster file.

**Fix.** A view names the senders of a saved frame, and `map_sender_ids` translates the names to the
receiver's positions. A receiver that fetches a copy also checks its sender ids against the run's.
Ending the open attempts when the list changes was rejected: it changes the replay of old logs, and a
receiver with the old file would still mislabel the next attempt.

**Cost.** The names are in each view that has such an attempt.

**Test.** `copies_test.cpp`: `PiecesKeepTheirIdsIfTheClusterFileHasAnotherOrderThanTheLog` and the test
after it.
