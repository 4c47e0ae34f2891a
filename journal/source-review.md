# Review of defaults, stored formats and dependencies

A model that wrote none of the code compared it with the documentation or source of what it relies
on, and looked for defaults that give a wrong result, lose data or leak. It read the configuration,
operations, installation, guarantees and runbook pages in full, and searched the other pages for
caveats. It did not read the recovery protocol; a later review of [sockets and epoll](#sockets-and-epoll) covers the transfer layer.

## Findings

| Finding | Source | Change | Test |
|---|---|---|---|
| A delayed or repeated `run stop` could end the next run. | | The request names its run. The command pins the run that it saw, or `--run-id`. | `test_stop_of_another_run_leaves_the_active_run_unchanged` |
| A failed frame's only copy was on tmpfs. | `guarantees.md` | `--quarantine-directory`; the systemd unit uses `/var/lib/tfb`. | `test_frame_that_crashes_reconstruction_is_recorded_as_failed`. The unit was not run under systemd. |
| The entry of a new `data_directory` or key file was never synced, so a power loss could remove a replica's whole log. | fsync(2) | Each new entry's parent is synced. | None: it needs a power loss. |
| `host check` accepted Linux 5.11, but `MADV_POPULATE_READ` needs 5.14. | madvise(2) | The check probes it, as that page describes. | `test_host_check_before_the_first_start`, on a kernel that has it |
| `TCP_RTO_MIN_US` refuses less than 2 ticks. With `CONFIG_HZ=100`, control connections kept 200 ms while `host check`, which probes 20 ms, passed. | The kernel patch that adds the option | 20 ms if 10 ms is refused | None: it needs such a kernel. |
| `key generate` called `randombytes_buf` before `sodium_init`. | libsodium's usage text, as its bindings quote it | It initializes first. | The existing tests generate keys. |
| The samples of the log and of `sender.state` held opaque bytes, so their content could change unnoticed. | | See below. | |

## Stored formats

| Format | Version | Sample in `tests/samples` |
|---|---|---|
| Raft log and checkpoint | File header | `consensus-v1.log` |
| `ClusterState` and `CommandBatch` | First field | `scheduler-v1.log`: a snapshot, and all 16 commands, which the test applies |
| Ledger segment and index | File header | `ledger-v1` |
| Piece and frame buffers | File header | `pieces-v1.buffer`, `frames-v1.buffer` |
| Sender state | File header, for the content too | `sender-v1.state`; its content is 7 bytes in `tests/unit/sender/sample_test.cpp` |
| Recording, failed frame | File header | `recording-v1.tfb` |
| Identity, replica addresses | First word or line | `node-v1` |

The emulators' records and the fault file last for one test run, and have no sample.

## No mismatch found

| Subject | Checked |
|---|---|
| Raft library | The adapter against `timeout.c`, `election.c`, `recv_request_vote.c`, `recv_append_entries.c`, the append and quorum paths of `replication.c`, and `raft_step`. Its writes to `election_timer_start` and the randomized timeouts have the effects that its comments state. A null `batch` makes the library's `raft_free` calls harmless. A follower with unsynced entries does not campaign, so a candidate gets no `RAFT_PERSISTED_ENTRIES`, which would shut the library down. Snapshots and membership changes are [below](#snapshots-membership-changes-and-sync). |
| Log file | Write, `fdatasync`, rename, directory sync. A failed sync of the log or a slot is fatal; the ledger cuts what was unsynced and does not repeat the sync. |
| OFD locks | A mapping or a forked child keeps the lock. `MappedFile` unmaps before it closes, and `clients.md` states the effect of `fork`. |
| `epoll_pwait2` | Linux 5.11, as `host check` says. `EINTR` is handled. |
| `TCP_USER_TIMEOUT` | It overrides the keepalive count, and accepted sockets inherit it (tcp(7)). It also closes a connection whose peer reads nothing for 3 s with a full window. |
| libsodium | Keyed BLAKE2b over both nonces and the prover's role, compared with `crypto_verify_32` |
| Prometheus | The three escapes of label values; label keys are restricted and prefixed. `promtool` checks the pages in `test_monitoring.py`. |
| Permissions | Keys are 0600. Buffers, logs, ledger segments, recordings and FIFOs are at most 0660. |
| Listening | Without a cluster key, every listener refuses an address that is not loopback. Metrics are off by default. |
| Overwriting | Keys and recordings use `O_EXCL`. Replay and the launcher refuse a directory with other files of their names. A buffer that holds frames is not resized. |
| Escaping | The CSV has only integers and fixed words. The HTML report escapes user text. |
| SIGTERM | A receiver exits within 35 s, before systemd's default of 90 s, and its remaining frames stay in the buffer. |
| Bootstrap, forced recovery | Bootstrap refuses existing data. Recovery changes nothing without `--force`. |

## Left as it is

- A receiver that is started without the systemd unit or `--quarantine-directory` still writes
  failed frames to its `data_directory`. The cluster file names no disk on a receiver's host.
- `retire` cannot tell a stopped receiver from one that is cut off, which can still deliver its
  frames. Only the operator can know.
- The metrics port has no authentication. It shows names, labels and counters.
- A key file that every user can read is only a warning of `host check`; `key generate` never
  creates one.
- `tfb-cluster report --output FILE` replaces that file, unless it is the input.

## Sockets and epoll

Another model read the I/O paths of `src/net` and `src/transfer` at ec469ac. Its sources were
`net/ipv4/tcp.c` (a version from 2020, and the later patches named below), `fs/eventfd.c` and the
manual pages. "Run" marks what a loopback experiment confirmed on Linux 7.3 with `CONFIG_HZ=250`. It
found nothing that loses or corrupts data.

| Mismatch | Effect | Change |
|---|---|---|
| `SO_REUSEADDR` does not free a port that `connect` chose for another socket (run). | A node whose `port` is in `ip_local_port_range` can fail to restart. The defaults are outside it. | `configuration.md` says so. |
| `TCP_DELACK_MAX_US` refuses less than 2 ticks (the patch that adds it), so 8 ms is refused with `CONFIG_HZ=100`. `kKernelTick` also assumes 250 Hz or more. | On such a kernel the option keeps its default, and a loss report can be misdated by a tick. | None: both only tune, and no such kernel was at hand. |
| `tcp_set_rcvlowat` overwrote the window clamp whenever it grew the buffer, until a patch of October 2025. | It might slow the window's growth for large pieces on older kernels; not measured. | None. |

| Assumption that holds | Evidence |
|---|---|
| After a short `recvmsg`, an edge-triggered socket is empty. | epoll(7). `tcp_recvmsg` stops early only at a FIN, urgent data or a fault, whatever `SO_RCVLOWAT` is. After a hang-up, `ChunkReader` reads on to the end (run: data before a reset is still readable). |
| Bytes below `SO_RCVLOWAT` are not stranded. | They cause no event (run), so `poll_partial_chunk` reads them. Lowering the mark signals them (`tcp_data_ready`; run). The kernel caps the mark at half of `tcp_rmem[2]`, which only adds wake-ups. |
| Input that arrives while a worker owns the socket is not missed. | `EPOLL_CTL_MOD` reports a socket that is already readable (run). |
| The workers' eventfd needs no read. | Every write wakes an edge-triggered watch (`eventfd_write`; run). |
| Short writes resume at the right byte, and `MSG_MORE` leaves nothing corked. | `tcp_sendmsg` returns the bytes copied, and pushes without that flag when the buffer is full. A chunk's last call does not set it. |
| After `end_transfer`, the kernel no longer reads the piece. | Without `MSG_ZEROCOPY`, `tcp_sendmsg` copies before it returns. Zero-copy would need completion notifications first. |
| A non-blocking read does not fail with `EINTR`. | `tcp_recvmsg` returns `EAGAIN` before it looks for a signal. |
| Accepted sockets have the listener's options. | Run: `TCP_NODELAY`, Reno under a default of BBR, both RTO limits, the ACK delay, the user timeout and keepalive. |
| A zero linger time resets the connection. | `tcp_close` |
| Other errors of `accept4` need no handling. | accept(2) says to retry, which the level-triggered watch does. |
| A full file system causes no SIGBUS. | Buffers are reserved at each start, and `MADV_POPULATE_READ` returns an error instead of the signal (madvise(2)). Truncation by a client does cause it, as `clients.md` says; copy-on-write file systems were not examined. |

## Command line

CLI11's `_process_env` applies an option's environment variable to every subcommand, also those that
were not invoked. Commands that shared one options object therefore ignored `--config` when
`TFB_CONFIG` was set: `bootstrap`, `replica list` and `config check`, `nodes` and `targets`. No test
set both. It showed when `tfb-cluster up README.md` started the tutorial's seven nodes.
`test_config_option_precedes_the_environment` failed for those five before the fix.

## Snapshots, membership changes and sync

A model compared the adapter with `replication.c`, `restore.c`, `membership.c`, `client.c`,
`progress.c`, `trail.c`, `convert.c`, `recv_install_snapshot.c` and `raft.c` of cowsql raft 0.22.1, and
read the log and ledger files for each point at which a write, sync or process can fail.

| Finding | Change | Test |
|---|---|---|
| The library has one slot for an uncommitted membership. If a follower learns of the commit of A only from the request that carries B, A never becomes its committed membership. A truncation of B then reverts to the one before A, whose quorum need not intersect a later one. | The adapter marks A as committed before it passes B. | `TruncatedMembershipGivesWayToThePreviousOne`; it failed before. Random faults had never produced it. |
| If the cut after a failed `fdatasync` threw, that file and all later ones were forgotten, and then counted as durable. | A file stays listed, and marked as failed, until it is cut. | `FailedSyncIsRememberedUntilItsRecordsAreCut` |
| The `.removed` copy of a cut segment was neither checked nor synced before the truncation. | Both, first | `SegmentIsCutOnlyAfterItsTailIsCopiedDurably` |
| `consensus.log.damaged` was not synced before the log was replaced. | It is synced. | None: it needs a power loss. |

| No mismatch | Checked |
|---|---|
| Installing a snapshot | The library drops entries meanwhile and does not campaign. The adapter reports completion only after the installation's own write. The acknowledged index is committed, so it is valid for any later leader. |
| Compaction | The adapter keeps exactly the entries of the library's trail, also where `TrailSnapshot` removes nothing. |
| Sending a snapshot | A dropped one is repeated after a rejected heartbeat or 500 ms. |
| Starting | The library takes all entries as stored. Only a recovery's membership entry is not, and the campaign waits for it; a forced replica commits no command before it is synced. |
| Commit notices | A commit index above the library's is harmless in `replicationQuorum` and `convertToLeader`. |
| Log file | A compaction is not recorded, and later appends fit the older checkpoint. Each start writes and syncs a new file, so unsynced or reordered records of an earlier process cannot reappear. |
| Index files | They are not synced, but written after their segment's sync and checksummed. |

Left: an append rewrites the last sector of the previous record. A disk that tears that sector loses an
acknowledged entry, which is handled as an old disk.
