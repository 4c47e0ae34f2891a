# In Python 3.9, a signal lost events or left a frame held

**Found by.** An independent tester, a model.

**Symptom.** A raising handler lost 5 to 7% of a readout's events, and left up to 12 of 15,000 frames neither released
nor abandoned.

**Cause.** The package assumed that handlers run only at a function's start and after a call. Python 3.9 runs them after
most instructions.

**Fix.** Steps that belong together are one native iteration (`tfb/_atomic.py`). A result is handed over by the operator
`in`, after which no version checks for signals. This covers acquisitions, releases, loans, polling, recordings, streams
and exports. **Still open:** Python 3.9 and 3.10 also check in the caller, between the return and the assignment, as all
versions do [after `next`](signal-after-next-abandons-frame.md). The package cannot observe that.

**What failed.** `poll_events` first converted all events in one attempt. Under a timer of 20 µs a backlog was then never returned, so it
now keeps each converted event.

**Tests.** The two `test_no_instruction_of_*` tests raise after each instruction after which 3.9 can.
