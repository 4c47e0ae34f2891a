# A receiver served its backups on a loopback address

**Symptom.** Two independent testers, both models, found it. With host names only, and `127.0.1.1
HOSTNAME` in `/etc/hosts`, receivers beside a scheduler advertised 127.0.0.1. Frames with two backups
waited for `transfer` for ever.

**Cause.** The address was that of the first connection to a replica, which was the local one.

**Fix.** In that case `choose_copy_hosts` takes the source address of the route to another machine of
the cluster file. Without such a route yet, it listens on all interfaces and advertises the local
replica's host name.

**Cost.** Such a receiver looks up host names once before it registers.

**Test.** `test_copy_address.py`.
