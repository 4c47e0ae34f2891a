# A leader's incomplete names file hides a receiver's restart from `diagnose` (open)

**Found by:** an independent tester, a model. The fix in [bug-archive-hides-receiver-restart.md](bug-archive-hides-receiver-restart.md)
is incomplete. Release 0.2.0 omits this restart too.

**How it showed:** After an archive, a replica got a new disk. One receiver restarted, and all replicas archived again. Another receiver
then restarted during an outage of the schedulers. It was `receiver_down` under another leader, and had no finding
while that replica led (2 of 2 runs).

**Cause:** That replica's new `INDEX.names` has only the registrations between the two archives. `fetch_page` asks
the next replica only if the page is empty.

**Fix:** Not attempted.

**Test:** `test_open_diagnosis_bugs.py`: `test_incomplete_names_file_hides_no_receiver_restart`, a strict expected failure.
