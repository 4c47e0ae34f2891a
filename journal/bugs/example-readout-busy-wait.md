# A restarted example readout uses a whole CPU until the next run

**Found by.** An independent tester, a model.

**Symptom.** On its second start, `examples/readout.py` took 2.1 to 2.4 s of CPU time in 3 s of waiting for a
run, on shared CPUs. Its first start took 0.12 s. `examples/readout.cpp` has the same loop.

**Cause.** The example exits before it has polled all releases. Its successor inherits them, and polls none
in the loop that waits for a run, so `wait_for_events` returns at once.
Release 0.2.0 has it too.

**Fix.** Both examples poll and discard the inherited events while they wait for a run. It has no cost.

**Test.** `test_restarted_example_readout_sleeps_until_the_next_run`.
