# A sender adopted another sender's buffer

**Found by:** An independent tester, a model.

**How it showed:** An operator restored one sender's `pieces.buffer` on another. After the receiver lost its disk, four
frames were reconstructed with the first sender's bytes under both sender ids.

**Cause:** Only the directory named its node and cluster, and a buffer's checksums cover only the bytes. `sender.state`,
`frames.buffer` and `decisions.journal` had the same gap.

**Fix:** Each of the four files stores a checksum of its directory's `identity`. `open_or_create_buffer` compares it
before it changes anything, and the node exits with an error. Clients compare it too, or a readout would take the other
sender's events and publish into its file. A journal is set aside, as a damaged one is. The owner is the name, not the
position or the host, so reordered and moved senders keep their pieces.

**Cost:** The field lies in bytes that 0.2.0 leaves zero and ignores, so the format versions stay, and its clients keep
working. Deleting `identity` alone no longer lets another node use a directory.

**Limit:** A file that only 0.2.0 or 0.1.0 has used becomes that of the first node that opens it. No
field of it depends on the sender: the run, the ids and the results are those of every sender of the run, the tags and
payloads are the readout's, and the checksums cover only those. The boot id and the file id show at most that it is a copy, as
is a sender's own backup or moved buffer, which must open. The [frame digest](../stored-identity.md) exposes such a piece, if the log has one. Refusing
every such copy would lose stored data of a release. The first start of this release closes the gap for that file.

**Tests:** `tests/cluster/clients/test_foreign_piece_buffer.py`, `tests/unit/client/file_owner_test.cpp`.
