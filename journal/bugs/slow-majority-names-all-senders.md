# An overloaded uplink of most senders named the healthy senders too

**Closed in 0.4.0:** see [drop attribution](../drop-attribution.md). What follows is the earlier state.

**Found by:** An independent tester, a model.

**How it showed:** Five of eight senders shared 12 Mbit/s and needed 42, in a farm of six receivers. In 10 of 10 runs, 6 to 83% of the
drops named all eight. Release 0.2.0 named the other three in none.

**Cause:** The other senders' pieces were missing for 10 to 25% of the slowest one's time, probably while they
[waited for grants](grants-ignore-round-trip.md). That is neither a quick median nor a sender that passes at once, so the
receivers' links [could be the limit](drops-name-healthy-senders.md), for which all senders stand.

**Fix:** Where all senders stood for a shared limit, a minority is left out if every other sender's pieces are missing over 1.5 times
as long as theirs. The window is computed as before.

No drop named a healthy sender in 10 runs on busy cores. Three failed otherwise, as runs of the old code did: two exceeded the
allowed drops (576 and 707, of 573), and in two `status` named receivers for `transfer_timeout`. Of 300 `overloaded` seeds from
884000, the same 15 failed before and after.

**Cost:** If a limit that all share delays a minority far less, the drops name only the majority. That includes a minority with
[tiny pieces](small-piece-hides-receiver-overload.md). Another tester, a model, showed it for overloaded receiver links and
pieces of 0.1 to 0.5 times the others' size, as in release 0.2.0. Before the fix, those drops named all senders, which was wrong too.

**Open:** With 15 ms of delay at the receivers, the two groups are closer, and 14 and 49% of the drops still named all senders in two runs,
against 90% in one before.

**Tests:** `SenderThatWaitsBehindASlowMajorityIsNotNamed`.
