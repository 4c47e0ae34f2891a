# One sender with tiny pieces hides overloaded receiver links (open)

**Found by:** An independent tester, a model.

**How it showed:** The undeclared links of 6 receivers carried 60% of the load. One of 4 senders had pieces of 64 bytes,
and the others of 100 kB. In 4 of 4 runs, 37 to 100% of the drops named healthy senders. Release 0.2.0 does so too.

**Cause:** By reading: `SenderMonitor::is_any_quicker` ignores the sizes of the pieces.

**Fix:** Not attempted.

**Tests:** None yet.
