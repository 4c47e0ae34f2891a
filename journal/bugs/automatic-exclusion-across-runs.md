# An automatic exclusion did not end, or ended against the operator's command

**Found by:** Two independent testers, models.

**How it showed:** A healthy, automatically excluded sender never returned while another run saved frames, or after `run restart --first-frame-id`.
One that the operator had then named in `run restart --exclude` did return. A pending run undid a later `run exclude` or `run include`.

**Cause:** The sender counted the other run's saves as its omissions. Each path of a restart built the next run by itself: one omitted the
automatic exclusions, and one proposed nothing if the senders stayed equal. A pending run was a copy that nothing updated.

**Fix:** The sender counts only its own run. Every path uses `select_auto_exclusions`, and the state repeats each change of the senders in the
pending run; see [the rules](../run-declarations.md).

**Cost:** None.

**Tests:** `SenderTest.ExcludedSenderCountsOmissionsOnlyInItsOwnRun`, and the first four of `RestartRequestTest`.
