# A new leader refused frames before it had heard any receiver

**Found by.** An independent tester, a model.

**Symptom.** The leader was cut off just after a rolling restart of the followers. Its successor refused 0.4 s of frames as
`no_credit`, although the farm was empty. Release 0.2.0 does the same.

**Cause.** In a large cluster file, a receiver with one link left redials after 0.7 s or more. The new leader had restarted, so it had
no report, and it waited for reconnections only as long as the election had taken.

**Fix.** A refusal waits while a receiver with a free slot in the log has never reported to this replica and is not known to be down.
The wait ends `credit_wait` before the drop age.

**Cost.** For up to 3 s after such an election, a full farm with a dead receiver refuses frames after 1.5 s instead of 0.2 s.

**Tests.** `unheard_receiver_test.cpp`.
