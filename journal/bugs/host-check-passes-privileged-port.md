# `host check` passed a port that its user may not bind

**Found by:** A developer.

**How it showed:** By reading: a port below 1024 passed the check, and the node then failed to start.

**Cause:** The check bound only port 0 of each address, so that it works beside running nodes.

**Fix:** It also binds the ports below 1024, and accepts that one is in use.

**Cost:** None.

**Tests:** `test_host_check_refuses_a_port_without_its_privilege`.
