# What ends a declaration, an exclusion or an assignment

## Problem

`run restart` has four paths: a continuation, a pending run, a start after a stop, and no change. Each decided by itself what the next run takes over,
and testers found a wrong result in each. Other facts were stored once for a node, although they concern one run.

## Rules

| Fact | Belongs to | `run restart`, in any path | `run start` |
|---|---|---|---|
| `finish_run` | The run that it names, or the later one of that series that has its frame | Ends it | Ends it |
| An operator's exclusion | The run | Keeps it, unless it includes that sender | Ends it |
| An automatic exclusion | The run | Keeps it, unless it names that sender, or another run has taken the sender since the stop | Ends it |
| `run assign`, `run unassign` | The receiver and that run | Keeps it | Ends it for that run |

A pending run is the next run already, so the state repeats every later change of the senders in it. The later command prevails, but an automatic inclusion never overrides an operator's.

## Options

| Option | Verdict |
|---|---|
| Withdraw `finish_run` in the producer | Not enough. It does not know the series, and a readout may publish nothing between the restart and the planned end. |
| Let the sender withdraw it when it reads a later piece of the series | Built, then replaced. The withdrawal was only in its memory, and it missed a piece that it read before the declaration. |
| Let the producer store the run id of a later piece, and the sender compare the series | Chosen. The sender keeps no state. One word was free, so a second other id withdraws the declaration outright. |
| Keep it if it follows the restart | Not built. A restarted sender does not know that order. The frame id gives the run without it, and a doubt makes the end wait instead of dropping frames. |
| Store a pending run's request, and select at its start | Not built. A pending run owns its senders, so they must be known before. |
| Store the patterns of `run unassign`, for jobs that start later | Not built. A start is refused if it selects another run's receiver, so the later start's selection already says which run a new job is for. |

## A declaration just before a restart

After `finish_run(1, 99)` and a `run restart` whose boundary is 100, the next run's planned end waits for `--readout-ended`; release 0.4.0 ended it.
That is no bug of the rule. Readouts that have ended and readouts that will resume in the next run have made the same calls, and
0.4.0 [dropped the frames of the latter](bugs/finish-run-ends-next-run.md). `run exclude` keeps the run, and so the declaration.
