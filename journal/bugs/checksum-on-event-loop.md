# A resumed piece was hashed on the event loop

**Found.** A model that audited the code. It was then measured on a loaded machine: beginning 240 pieces of
9 MB, each resumed at its half in a new mapping, took 227 to 241 ms in three runs, with no other work on the loop. A restarted
sender does that when it should report.

**Cause.** `ChunkWriter::begin_piece` and `ChunkReader::store_piece` added the bytes before the offset
to the checksum at once, and both run on the event loop.

**Fix.** Both do so with the first chunk, which a worker thread handles for a large piece. For a small
one, those bytes count towards the limit after which the sender's loop runs other events. The same 240
calls take 0.005 ms.

**Cost.** None: the same bytes are hashed.

**Tests.** `tests/unit/transfer/resumed_checksum_test.cpp`.
