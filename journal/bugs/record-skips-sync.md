# `tfb record` did not sync after an error

**Found.** An independent tester, a model, deleted the receiver's buffer during a recording, and saw
no sync.

**Cause.** The sync followed the loop, which the exception left.

**Fix.** The file is synced before the error is reported.

**Cost.** The tests need strace.

**Tests.** `test_record_syncs_its_frames_after_an_error` in `tests/clients/test_client_processes.py`.
