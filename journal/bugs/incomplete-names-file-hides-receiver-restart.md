# A leader's incomplete names file hid a receiver's restart from `diagnose`

**Found by:** an independent tester, a model. The fix in [bug-archive-hides-receiver-restart.md](archive-hides-receiver-restart.md)
is incomplete. Release 0.2.0 omits this restart too.

**How it showed:** After an archive, a replica got a new disk. One receiver restarted, and all replicas archived again. Another receiver
then restarted during an outage of the schedulers. It was `receiver_down` under another leader, and had no finding
while that replica led (2 of 2 runs).

**Cause:** That replica's new `INDEX.names` has only the registrations between the two archives. `fetch_page` asks
the next replica only if the page is empty.

**Fix:** For the names of an archived range, `fetch_page` asks every replica that answers, and merges the records by index.

**Cost:** After an archive, `diagnose` sends that query to each replica instead of one.

**Tests:** `test_incomplete_names_file_hides_no_receiver_restart`.
