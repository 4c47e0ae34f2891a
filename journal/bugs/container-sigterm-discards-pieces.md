# A sender's container discarded queued pieces after SIGTERM

**Found.** An independent tester, a model, stopped a sender with SIGTERM, published five pieces, and
started it with another boot id on the same tmpfs. The pieces were discarded, although they were kept
after SIGKILL.

**Cause.** The file id proves that a file on tmpfs is from this boot, and an orderly exit clears it to
allow a copy.

**Fix.** A second file id, in a word that was padding, stays after the exit. Two tests had simulated a
reboot by changing the boot id of the same file on tmpfs, which cannot happen. They now use a copy.

**Cost.** None. A buffer of 0.2.0 gets the word at its next start.

**Tests.** `SenderWithAnotherBootIdKeepsItsOwnFileOnTmpfsAfterAnOrderlyExit` in
`tests/unit/client/piece_integrity_test.cpp`.
