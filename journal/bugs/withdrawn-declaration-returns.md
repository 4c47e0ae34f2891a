# A withdrawn `finish_run` counted again after a restart of the senders

**Found by:** An independent tester, a model.

**How it showed:** The readouts declared a last frame with the old run id after a `run restart`, and resumed with the new id. The senders restarted in
a pause, and the 150 frames up to the planned end were dropped before they were published.

**Cause:** The declaration was in the buffer, but its withdrawal by a piece with another run id was only in the sender's memory.

**Fix:** The producer [stores that run id](../run-declarations.md) beside the declaration, under its checksum. A buffer that was not synced before a
reboot may have lost that write, so it keeps no declaration.

**Cost:** A readout with the library of 0.4.0 withdraws a declaration only with an equal run id, as in that release.

**Test:** `test_withdrawn_declaration_does_not_return_after_the_senders_restart`, `RunIdOfAPieceAfterTheLastFrameSurvivesARestartAndAResize`,
`UnsyncedBufferOfAnotherBootHasNoLastFrame`.
