# A replayed frame lacked the redelivery mark

**Found.** An independent tester, a model, replayed the file of a failed frame. Workers had processed
it in part, and `is_possible_redelivery` was false.

**Cause.** The replay marked only its own redeliveries.

**Fix.** It marks every frame: each recorded frame was offered to a worker before.

**Rejected.** Marking only failed frames needs their file name or a new format, and leaves out samples
and repeats.

**Cost.** A worker that treats marked frames differently does so for a whole replay.

**Tests.** `test_exception_abandons_the_frame_until_it_fails` in `tests/clients/test_frame_clients.py`
asserted the missing mark, and now asserts the mark.
