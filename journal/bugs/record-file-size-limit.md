# A file size limit killed `tfb record`

**Found by.** An independent tester, a model.

**Symptom.** Under `ulimit -f`, it left a torn file, without a sync, which `tfb replay` refused.

**Cause.** SIGXFSZ had its default action, so the handling of write errors never ran.

**Fix.** Every `tfb` command ignores that signal.

**Test.** `test_record_ends_at_a_complete_frame_at_a_file_size_limit`.
