# A copy is identified by its content

**Problem.** A slot or backup was a copy of a frame if its run id and frame id matched. Both repeat after a rollback, and in a second
cluster with the same `cluster_id`. Several known issues of 0.3.0 gave workers the wrong bytes that way. Each fix added an inference, and
each inference had a counterexample.

| Option | Result |
|---|---|
| A random token per cluster, in backup names (0.3.0) | A lost log loses it, so it was negotiated from the receivers' journals. A [stale journal](bugs/stale-journal-token-serves-other-cluster.md) then served another cluster's files. It cannot separate two histories of one cluster. |
| Ordering lost log positions by wall-clock offsets (0.3.0) | Wrong with a clock that is behind, after a wrap, and at high rates. |
| A random `run_uid` alone | In a model, 135 of 3,000 histories delivered wrong bytes. A frame id can repeat within one run. |
| A digest of the piece checksums, and a `run_uid` | None of those 3,000. Chosen. |

The first save records the digest, and `apply_command` refuses each later slot, move or backup with another. The receiver compares it
again before an offer. This holds whatever a recovery decides. Slots and backups already store the piece checksums, so no buffer format
changed and no payload is read again. The `run_uid` names backup files and tells runs with one id apart.

**Cost.** 1.6 us per frame of 240 pieces on the receiver. With [the codec's lengths](codec-lengths.md), the ledger grew from 91 to 115 bytes per frame
(`ledger_generator`, 3 million frames); the two digests take 19 of the 24.

**What the first version missed.**

- Refusing the save left the attempt open for ever if a sender had other content. The leader now treats that as a missing piece: it
  uses a backup, or records the frame as lost. It cannot tell which sender is wrong.
- The listing now reads each file's piece table, and omits a file that it cannot read. A failed deletion had relied on the next listing,
  so it was never repeated. The store now remembers it.
- Without the token, a holder that had lost its journal could not show that a wholly lost run's backup was this cluster's, so the file
  stayed undelivered; 0.3.0 delivered it. The file header now has the log's `cluster_uid` and the point of the assignment. The uid only permits
  an adoption, and is never negotiated: after a recovery from empty logs it differs, and the senders' digests identify the files. The point
  starts a restoration, as a journal's does. The file name was rejected for it, because a log with a new uid could not derive that name.

**Earlier data.** Runs of 0.3.0 have `run_uid` 0, and keep the token in their backups' names. Any other token is just an unknown
`run_uid`, so the negotiation is gone. A pending frame gets its digest from its owner. If the owner has lost it, the first
copy that is fetched defines it, as in 0.3.0.
