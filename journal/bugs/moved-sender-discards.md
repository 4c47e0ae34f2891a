# A moved sender discarded its pieces

**Found.** Three independent testers, models, moved a sender as the manual says: SIGTERM, copy,
start on another machine. It discarded its pieces, and saved frames were lost with their receiver.

**Cause.** Any other boot id discarded the buffer, because the buffer is not synced.

**Fix.** A buffer with the mark of an orderly exit is adopted. It keeps each piece whose record has
a payload checksum, as the piece of every saved frame has; each transfer sends that checksum, so old
bytes from a power loss are rejected. The other pieces were never sent, and are discarded. Publish
times and `sender.state` count as old.

**Rejected.** A sync at SIGTERM proves nothing, because the readout goes on writing afterwards.

**Cost.** Pieces that were never sent do not survive a move. Their frames expire within 2 s anyway.

**Tests.** The `OtherBoot` tests in `tests/unit/client/buffer_replacement_test.cpp`, and
`test_sender_that_moves_to_another_machine_keeps_its_pieces` in
`tests/cluster/clients/test_buffer_replacement.py`.
