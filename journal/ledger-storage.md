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

## Detailed behaviour

The cases behind the rules of docs/reference/ledger.md, as of release 0.4.0.

### Archiving

The command copies all records of the runs before 4711, syncs the copy and reads it back. Only
then does it remove the records before the start of run 4711 from the replica. It refuses an unknown run, an
earlier run whose report is not final, a damaged record or `INDEX.names` file, a missing record that a peer may have, and an output directory that has a ledger.
On a full disk it also refuses runs that fill no whole segment, since they free no space.
After a failure, repeat it: the copy is named `ledger.partial` until it is complete, and has a file `INDEX.pending` until
the command has finished. A repeat compares such a copy with the replica's records, restores its `INDEX.names` if that is absent, and continues. The replicas' archives hold the
same records, so one is enough.

- Queries on the cluster start at run 4711; older events and frames are only in the archive.
- Files move whole, so an archive can also hold records of later runs. It refuses queries about those runs, and its export omits them.
- The replica keeps the node names of the archived registrations. One that later gets a new disk lacks them: there, such a
  receiver appears as `receiver#12` with `--data-directory`, and a sender in a run of release 0.1.0 as `sender#3`.
- Until every replica is archived, a new replica may still copy the old records. So may one whose log is lost or older than its archive.
- A forced recovery from a log that is older than an archive abandons that archive's later records.

### Writing

The replica's thread only appends to a queue. Another thread writes it every 50 ms and syncs every
500 ms. The queue and the Raft log keep each record until it is synced, so neither a crash nor a slow or failing
disk loses one; both grow in memory meanwhile. Queries run on a third thread, in pages of 512 KiB, with one request at a time on
each of at most 64 observer and 64 operator connections.

### Recovery

| Situation | Result |
|---|---|
| The Raft log is replayed | Stored records are compared and skipped. |
| Torn tail, or a damaged block | The damage is cut out at start-up, or when the scrub or a query meets it. The intact blocks after it are kept, and the removed bytes are first synced to `NAME.segment.removed`. |
| Unreadable sectors | The file is renamed to `NUMBER-END.salvage`, and its readable blocks are stored again. While records are missing, it is read again at intervals that double up to an hour, and at each start. It is removed once it has been read whole; remove it by hand after a peer has filled the gap. |
| Damaged or missing index file | The segment is read instead, and the scrub writes the index again. |
| A gap: snapshot, empty or old disk, damage | It is copied from a peer. Until then the replica refuses ledger queries, and does not become a voter. |
| No peer has the gap (1 s), or none is reachable (10 s) | The replica carries on, and asks again every second. `replica list` and `diagnose` show the missing records. A query takes them from another replica if it can, and otherwise reports `missing_record_count` and exits with 5. If every replica has answered, an empty file `FIRST-END.lost` marks the gap. |
| Stored records differ from the log or the peer, after a forced recovery | Those from the first difference on are moved to `NAME.segment.removed`, and replaced. |
| A write or a sync fails, as on a full disk | The records stay queued, and are written again. |

Each replica scrubs its ledger: it reads every file back from the disk at up to 8 MiB/s, which takes about 7 minutes
for each day of data, and starts again after 1 s. `tfb_scheduler_ledger_scrub_passes_total` and
`tfb_scheduler_damaged_ledger_segments_total` count the passes and the damage, including that found at start-up;
a torn tail is no damage.

Without a majority, any replica answers, and the command says so and exits with 3. Reading a data
directory changes nothing in it. There, a damaged last block cannot be told from a torn one, and
the records of the last 50 ms may be absent.

### Query times

On a day's ledger: 30.9 million frames, one in 10,000 dropped, in the page cache. The figures are the
range of six runs, process start included, on a shared 32-core AMD EPYC VM with a load average of 16
to 111.

```sh
cmake --build build --target ledger_generator
build/bin/ledger_generator /dev/shm/day 30857143
time build/bin/tfb frames --id 15000000 --data-directory /dev/shm/day
```

| Query | ms |
|---|---|
| `frames --id` | 135 to 193 |
| `frames`, 1,000 frames by id | 98 to 200 |
| `frames`, one second by time | 115 to 166 |
| `frames --outcome dropped`, all 3,149 | 142 to 224 |
| `events` | 96 to 154 |
| `diagnose`, the whole day | 100 to 156 |
| `run report` | 132 to 177 |

Through a replica without a majority, the same queries take 571 to 692 ms, of which 500 ms is the
wait for an election. `ledger export` prints about 150,000 records per second.
