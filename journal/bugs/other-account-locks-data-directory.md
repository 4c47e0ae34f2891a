# Any account could keep a node from restarting

**Found by.** An independent tester, a model.

**Symptom.** With umask 022, `flock DATA_DIRECTORY` by `nobody` made the node exit with 1.

**Cause.** The node locks the directory itself, and `flock` needs only the permission to read.

**Fix.** The node removes the others' read permission from its directory. A lock file was rejected: it would not exclude
a process of an earlier release, and its deletion would admit a second node. `replace_small_file` also no longer follows
a link, which root did under `sudo`.

**Cost.** Other accounts cannot list the directory. One that opened it before the node's first start can still lock it,
as can any if the directory is sticky or not the node's own.

**Tests.** `DataDirectoryTest.OtherAccountsCannotOpenItToTakeTheLock` and `IdentityIsNotWrittenThroughALink`.
