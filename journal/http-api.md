# The HTTP API and the live page

## Problem

Run control calls an API and a shift crew watches a screen. tfb had a command line, which computed its answers itself, with blocking calls. A second caller must not
repeat every option, must not add work to the replicas' thread, and must survive its own restart without a second effect or a lost event.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Sharing with the command line | An `Operation` binds typed parameters to a struct. CLI11, JSON and OpenAPI are three readers of that list. | Running `tfb --json` for each request: no types, no request id. Arguments as a JSON map: a mistyped name compiles. |
| I/O | The project's `EventLoop` with Beast's parser, as for the metrics | Asio sockets: a second event loop, and more headers. Not built. |
| Request ids | A hash of the id and the arguments is the schedulers' `request_token` | A table in the server, which a restart loses. A hash of the id alone: a reused id would answer "done" for another command. |
| Event ids | The count of ledger records, and the last one's time | The index alone: a forced recovery reuses indexes. The merged events of `tfb events`: they change after they are sent. |
| Slow subscribers | A cursor into one shared window, or their own pages of the ledger | A queue for each |
| The page's data | Polling, with `Cache-Control: max-age`; equal queries share an execution | A cache for all clients: `run start` and then `status` would show no run. |
| OpenAPI | Paths from the operations, reply schemas in one file; the build writes the result | A committed copy, which each new option would outdate |
| The demo, which has its own network namespace | The launcher opens the socket first, and `tfb api` inherits it | A forwarding process |

The command line was compared with the previous binary on 432 invocations (24 commands and groups, 18 sets of options, without a cluster): status and both outputs were equal.
Two commands that were added meanwhile, `run assign` and `unassign`, appeared in the API with no change to it. `src/api` compiles in 73 CPU-seconds with GCC 11 at `-O2`; the largest file takes 13 s.

## What viewers cost

8 senders and 1,400 receivers at 100 Hz on three CPUs; the server and the viewers on a fourth. Other jobs kept the machine's load average at 80 to 170, so the tails are noise as much as
signal. Each mode ran four times for 7 to 8 s, alternately. With viewers there were 100 that poll as the page does, 100 new event streams, one stalled reader, and about 50 malformed or oversized requests per second.
Latency is the ledger's age of a frame at its save.

| Version | Viewers | Median, ms | p99, ms | Leader's thread, % of a CPU | Leader's process | `tfb api` |
|---|---|---|---|---|---|---|
| Streams poll the status | None | 6.1 to 7.2 | 14 to 66 | 18 to 21 | 22 to 26 | 0 |
| | With `max-age` | 7.4 to 10.5 | 25 to 49 | 22 to 25 | 30 to 39 | 12 to 14 |
| | Without | 10.2 to 10.6 | 32 to 56 | 25 to 26 | 42 to 52 | 29 to 36 |
| Streams poll the ledger's end | None | 5.5 to 6.2 | 15 to 21 | 17 to 18 | 21 to 22 | 0 |
| | With `max-age` | 5.9 to 6.8 | 14 to 43 | 17 to 19 | 23 to 31 | 6 to 8 |
| | Without | 5.8 to 8.7 | 16 to 47 | 20 to 24 | 32 to 46 | 23 to 27 |

The first guess was that a status is cheap. At 1,400 receivers it takes about 2 ms of the replica's thread (inferred from these figures), and each poll and each new stream asked for one. `LedgerEndRequest` removed those.
The page's one status per second remains, and the rest of the process's cost is on its batch threads; it grew with the open ledger segment, which `diagnose` scans. No frame was dropped in either run.
Bad requests got their error in 0.4 ms (p99 below 10 ms), and the server's peak memory was 40 MB. The effect on an idle machine was not measured.

A status of 240 x 1,400 nodes has 459 kB, and 31 kB compressed. Chromium renders one of 1,400 receivers in 13 to 41 ms.

## What failed

- **A repeated request was never answered on an idle cluster.** The leader waited for the next commit, and a repetition proposes nothing. The command line had the same bug after a lost reply; the simulator sends no tokens. A
  repetition now commits an empty entry.
- A cursor beyond the ledger's end first meant "another ledger". A new or deposed leader can be behind the cursor, so that is now 503, unless the ledger has a later record at an earlier index.
- A replica reports records that it has not written yet as missing. A gap is therefore an event only if a record follows it.
- The class `WorkerPool` already existed in `src/transfer`. The linker took that constructor, and the server overwrote its own event loop.
- The sender map was full in the demo: the emulator's pieces overlap, so their bytes exceed the buffer. The utilisation of one second reached 117% while a backlog was saved, so the page averages 10 s.
- Prometheus 2.42 got status 401 from the service discovery until its `authorization` had `type: Bearer`.
- A run of 240 x 1,400 at 100 Hz for the screenshot dropped 10% of its frames and failed its check, at a load average of 280 from other jobs.

The manual's nginx and Prometheus settings were each run once by hand against a cluster; no test covers them.
