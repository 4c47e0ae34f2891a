# A receiver kept serving copies on an address that it had lost

**Symptom.** An independent tester, a model, found it. A receiver without a configured address reconnects after its machine's address
has changed. Its backups then counted as available, but nobody could fetch them until it restarted.

**Cause.** The copy server chose its address once, and only a registration told the log.

**Fix.** At each connection to a replica, the receiver chooses again if its address can no longer be bound. Its reports
then carry the new one, and `ChangeCopyAddress` records it. Following the link's address at once was rejected: a machine with
several networks would alternate between them.

**Cost.** One `bind` per connection to a replica.

**Test.** `test_copy_address.py`: `test_backup_is_fetched_after_its_holders_address_has_changed`.
