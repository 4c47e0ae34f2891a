# A repeated piece was reported as saved

**Found.** An independent tester, a model, repeated the ids of released frames with other bytes while
the sender restarted. All 10 pieces got `saved`, although they were never sent.

**Cause.** Every recovered piece counted as possibly sent.

**Fix.** A piece without a payload checksum was never read completely. If `sender.state` also shows that
its frame may have been released here, and this process has not sent it, it gets `duplicate_piece`.
The test is repeated when the piece moves to its frame's run, since a repeat may carry a later run id.

**Rejected.** The missing checksum alone is no proof: a restored older copy of the buffer lacks that of
a piece which was sent later. See [that bug](restored-buffer-reports-duplicates.md).

**Cost.** None.

**Tests.** `tests/cluster/clients/test_repeated_pieces.py`.
