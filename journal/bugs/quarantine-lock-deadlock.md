# A receiver waited for its own lock

**Symptom.** An independent tester, a model, found it. With its `data_directory` as the quarantine
directory, a failed frame was never written.

**Cause.** The first protection against two clusters in one quarantine directory locked that directory,
which a node has locked for life.

**Fix.** Each receiver has its own temporary name, and reserves the final one with `O_EXCL`.

**Cost.** A crash between that and the rename leaves an empty file.

**Test.** `slot_verification_test.cpp`: `QuarantineDirectoryMayBeTheLockedDataDirectory`.
