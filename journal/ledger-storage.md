# Ledger storage and queries

## Problem

A day has 31 million frames and 93 million records. Queries must stay interactive, the ledger must
survive compaction and replica replacement, and nothing may delay the replica's thread, which loses
its term after a stall of 30 ms.

## Index

| Option | Result |
|---|---|
| SQLite | Not built. It would add index updates for each of up to 10,700 records/s, and copying a gap between replicas needs a record order anyway. |
| Scan everything | Not built. Every query would decode 2.8 GB, and so would grow with the ledger's age. |
| **Segments with a summary and an index file** | 69 to 224 ms for every query on a day. The index files are 0.56 MB, or 0.02% of the ledger. |

Three record types are nearly all of the data, and for a run report they collapse into a few ranges
per segment. Every other record is copied into the index, so `events` and `diagnose` never read a
sealed segment. Releases of failed and lost frames got their own type bit for that reason. A query by
frame id or time scans one or two segments of 15 MB. A finer index would shorten that, and was
not worth its code at these times.

## Sync period

The worry was that syncing a growing file forces ext4 journal commits that delay the Raft log's
`fdatasync`. A script wrote 200 bytes to a preallocated file and synced it every millisecond, while
another process appended 330 kB/s (ten times the real rate). p50/p99 of the first one's sync in ms,
three alternating runs of 3 s, on a loaded VM:

| Ledger sync period | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No ledger | 0.42/1.00 | 0.48/1.57 | 0.46/1.15 |
| **500 ms** | 0.42/0.89 | 0.46/1.27 | 0.50/1.20 |
| 50 ms | 0.47/1.29 | 0.52/2.01 | 0.58/1.51 |
| 3 ms | 0.45/1.12 | 0.47/1.39 | 0.54/1.68 |

The effect is far smaller than I guessed, and close to the noise on this disk. 500 ms costs nothing,
since the Raft log holds the same data meanwhile. A recovering replica waits for a sync before it
votes, so the first sync after a start or a copy is immediate.

## Gaps

The first plan was a strictly sequential file: after a snapshot, copy the gap, then append. It cannot
give up on a gap and fill it later, so an unreachable peer forces a choice between hanging and losing
records for good. Segments named by their first index allow any number of gaps, which need no stored
marker: a gap is what no segment covers. Damage, queue overflow and an empty disk then share one path.

Copying runs at 0.9 million records/s (10 million in 10.5, 11.5 and 10.5 s, in one process, without a
network, on a loaded VM). A replacement therefore takes 100 s per day of ledger before it votes.
Copying sealed files whole, or voting while old segments are still being copied, would shorten that.

## Failures

- Cutting a segment at its first damaged block hid a hole. A cluster test damaged the last segment,
  and the offline export ended early with status 0. It also discarded up to 8 minutes of intact
  records. Now the blocks after the damage are searched for and kept.
- A query first waited up to 500 ms for the writer to reach the end of its range. On a replica that
  had restarted without a majority, nothing is applied, so each of a day's 177 pages waited, and a
  query took minutes. Now it waits only if the page it read lacks records that are not yet written.
- The run report counted every id up to the highest one with an outcome. One stray piece with id
  1,000,000 made 999,700 frames pending.

## Archiving

The ledger grew without limit, and a new replica copied all of it.

| Option | Verdict |
|---|---|
| A retention period, or a replicated command that deletes | Rejected: the ledger cannot be recomputed, and one command would remove every copy. |
| Keep the index files and drop the segments | Not built. Reports would still work on the cluster, but the copy protocol would need a second format. |
| Move whole segments of a stopped replica | Chosen. It writes a verified copy first, which the existing queries read. |

Segments end at arbitrary records, and a run with half of its records would get a wrong report. So a
marker hides everything before the first record of the oldest remaining run. A replica adopts a peer's
marker only when no peer supplies its gap.
