# New pieces of a readout with its own clock expired

**Found.** An independent tester, a model, started a readout in a time namespace while the sender was
down. Its 50 pieces were at most 0.2 s old, and all were dropped.

**Cause.** The sender learns a readout's clock offset from the interval between two polls. After an
outage that interval is the whole outage, and the pieces got its full age.

**Fix.** Both sides subtract the offset of their time namespace, which the kernel reports, so the
buffer has times of one clock. The estimate remains for a process without `/proc`.

**Cost.** Each start reads `/proc/self/timens_offsets`. Outside a time namespace, the stored times are
as before.

**Tests.** `test_pieces_of_a_readout_with_another_clock_are_not_aged_by_an_earlier_outage` in
`tests/cluster/clients/test_buffer_replacement.py`.
