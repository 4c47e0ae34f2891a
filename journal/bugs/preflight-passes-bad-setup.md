# The preflight checks passed set-ups that could not work

**Found by:** An independent tester, a model.

**How it showed:** `config check` passed a link that two groups loaded to 121%, three schedulers with one address, and a
`max_piece_count` with which no sender starts. `host check` passed buffers that did not fit.

**Cause:** Each check had its own copy of a limit or size: link loads were summed within one group, the parser allowed
2^24 descriptors and the buffer 2^22, and the space omitted tables and journals.

**Fix:** Loads are summed by data address over all groups of a role. The parser and the buffer share
`kMaxDescriptorCount`. Space and memory come from the functions that lay out the buffers. An old buffer of another size
counts as free only with a warning, because a client can keep it mapped.

**Cost:** None.

**Tests:** `ConfigCheckTest.GroupsOnOneHostShareItsLink`, `ReplicasWithOneAddressShareAHost` and
`PieceCountThatNoBufferHoldsIsBadInput`; `test_sender_starts_in_the_space_that_the_host_check_requires`.
