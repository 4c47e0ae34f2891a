# The example readouts counted inherited events

**Found.** An independent tester, a model, started each example twice in one run. The C++ one hung,
and the Python one reported saves for duplicates.

**Cause.** Both selected events by run id, so they counted those of the pieces that they had
inherited.

**Fix.** Each uses a random tag, as `tfb replay` does.

**Cost.** None.

**Tests.** `test_restarted_example_readout_counts_only_its_own_pieces` in
`tests/cluster/clients/test_buffer_replacement.py`.
