# One frame crashed workers for ever

**Symptom.** An independent tester, a model, found it. Workers needed 7 s to restart. A frame that
crashed them moved 12 times in 75 s, and never failed. If the receiver lost its buffer with each crash,
the frame ended 92 workers.

**Cause.** The count of exits was only in the slot. A blocked receiver gave the frame back before the
limit, and each move or refetch began at 0.

**Fix.** The owner reports the exits, and the refetches after which it has offered the frame.
`RecordDeliveries` stores them, and the view passes them to the next slot. They start anew only when the
frame moves as exhausted. From `max_delivery_count` refetches on, such frames are offered one at a time,
so that those behind the cause are not counted. Counting per receiver was rejected: each move finds a
fresh one, so the frame would end one worker on every receiver.

**Cost.** A new command, a new field in the state, and one log entry for each exit. Exits on different
receivers now add up, so the simulator's checker added them too. That hid
[a regression](next-owner-inherits-worker-exits.md), whose fix restores the checker and resets the counts in more cases.

**Test.** `delivery_counts_test.cpp`; `copies_test.cpp`: `ExitsOnEarlierReceiversCount` and the two
tests after it.
