# Launching 3,283 processes and leaving nothing behind

## Clean-up

Signal handlers cannot clean up after SIGKILL, and a parent-death signal on each child frees no
mount, device or rule. The run is therefore process 1 of its own PID, mount and network namespaces,
and the kernel frees everything when it exits. Only the scheduler logs on disk outlive namespaces.
The command and process 1 are in different process groups, and each removes them if the other dies.

## Start-up

`os.posix_spawn` holds the interpreter lock until the child's exec, so threads do not help. The
launcher calls the C library's `posix_spawnp` through `ctypes` from eight threads. The first
full-shape run of `nominal.toml` took 4.9 s from launch to time 0. In a run of `crashes.toml`, start-up
cost 1.5 CPU seconds in the launcher, 85 in the receivers and 27 in the senders, so the spawn is not
the limit. During load the launcher used 0.007 to 0.015 cores.

The first version reaped children on SIGCHLD. It passed all small tests, but at the full shape the
shutdown's 3,283 signals overflowed asyncio's wake-up socket, which also loses a SIGTERM that arrives
then. Each child now has a pidfd, which also removed a race between a spawn and an early exit.

## Finding the leader

`tfb status` at the time of the event costs a process start and a round trip, and a timeout if a
replica is paused. Asking earlier is wrong when two faults are close. The launcher instead reads the
new lines of the schedulers' log for `leader_changed`. In that run a leader kill due at 10.000 s was
sent at 10.0018 s, on a machine with a load average above 40.

On several hosts the same log tells each host whether its own replica is the target, without any
message between launchers. They decide 0.5 s early: clocks differ by about 30 ms, which is as long as
an election, so a late host could otherwise kill the successor as well.

## Tests that found defects

| Test | Defect |
|---|---|
| Stray piece with id 1,000,000 | `tfb run report` counted 999,700 pending frames. |
| Hosts on loopback | Nodes whose host was repeated in a list all got the same port. |
| Random faults, 3 of the first 4 seeds | A frame that became complete just before its deadline was dropped in the name of its receiver, not of the late sender. |

## A run that never ended

One `overload.toml` run finished its load and then waited for a worker of the checker's `multiprocessing.Pool`. The pool ends its
workers with SIGTERM, and they inherit the launcher's handler for it; we infer that one thus survived, as it was blocked on a lock.
`ProcessPoolExecutor` ends its workers by a message (`f90f8cf`). No test reproduces the race; the next 31 runs ended.

Just before, a `data_loss.toml` run of the same source had passed, and a second had 1,283 avoidable drops and 698 late outcomes. By
mistake, that one shared the machine with another full-shape cluster and the Python tests. The drops were in its first 20 s.
