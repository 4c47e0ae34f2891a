# History check of credit in bytes, concurrent runs and the API

Real clusters ran under seeded faults, with clients that record every publication, event and delivery. The checker was written by a
model that wrote none of the product, and 27 mutations of a record showed that its new checks can fail.

| Commit | Runs | Lost data or wrong bytes | Wrong answers |
|---|---|---|---|
| `69eaf479` | 117, of which 10 debugged the tools | None | `ledger export` gave wrong senders after a recovery that had lost several sender sets: 4 of 24 runs of that profile |
| `7b3a0df0` | 172 | None | None; 0 of 36 runs of that profile |

The second check also found three misses of service, which [known issues](../docs/known-issues.md) lists. One is the price of sending
views from one follower: only assignments and probes have a timed fallback, so a revocation's view can wait for the receiver's next report.
That cause was found by reading, and is not confirmed.

## Checks that are weaker than they should be

The first three have since been [tightened](rare-seeds.md).

- The simulator counts a receiver with `buffer_bytes` as full once it has one frame, which nearly disables P5, P6 and a rule of P7 for it.
  With N frames, a free extent of at least 1 / (N + 1) of the free bytes exists, which would be a sound bound.
- With concurrent runs, it exempts a receiver that may have moved from P6 and P7 for the rest of the seed, although the ledger has its run.
- A stale claim exempts later assignments of that frame to that receiver from P4.
- Three fault tests that failed at random became expected failures instead of being fixed. Two allow about three times the measured miss.
