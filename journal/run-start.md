# Where a run begins

## An open start that ends early

A stop fixed an open start at once, so a first frame with a delayed piece fell outside the run: 1 seed in 350,000. Reading showed
the same for a restart with ids above 1,024, and for a new leader, which took the absence of reports for an expired wait.

| Option | Result |
|---|---|
| Include the incomplete first frames at the stop | Free-running readouts begin at different frames, so each short run would drop some and name healthy senders. Not applied. |
| Leave the start open while the run is stopping | Chosen. The run has the start that a longer one would have. Its stop takes up to 1.7 s. |

A continuation needs a fixed start, so the leader answers it with a redirection until then, and the client repeats it. A run without
frames passes its open start on; before, its successor owed every id from 0.

The first version lost the end of the run, because the search began after a span that contained the provisional start.

## A start that comes late

Readouts that publish 1.85 s before their run got `outside_run`. The ledger had `scheduler_unavailable` or `missing_piece`, and named
healthy senders (audit seeds 9108 and 9202).

| Option | Result |
|---|---|
| Move the start past those frames | It hides lost frames, and overrides `--first-frame-id`. |
| `scheduler_unavailable` on both sides | A sender cannot know that the run will ever start, so a wrong run id would get that reason too. `tfb diagnose` would name healthy replicas. |
| `outside_run` in the ledger too | Chosen. The reports list it only once it has occurred: a new key with the count 0 failed the checker's comparison. |

Two wrong first versions: a piece that expired just after the start still got `scheduler_unavailable` (5 of 36 cluster runs), and a
frame that truly lacked a piece got `outside_run` if it was 0.85 s old at the start (44 frames in seed 9202).

## Two copies of a piece

In seed 3,013,013, two copies had different run ids of one series. The sender ordered them by their publish times, which a reboot had
erased. It now uses their sequence in the buffer. The same code could also release a saved piece in favour of an earlier copy.
