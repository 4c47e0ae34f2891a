# False statements of the manual

**Found by:** independent testers, models, who followed the manual or compared its pages.

Where the manual stated a promise, the code changed.

| Statement | What was true | Change | Test |
|---|---|---|---|
| `pip install .` works on Debian 12 | Only in a virtual environment | The page creates one | None |
| Without a majority a query prints what a replica knows | `frames --waiting` printed nothing | It prints the list, and exits with 3 | `test_status_without_a_majority_calls_no_sender_down` |
| `undrain` returns a receiver to service | It said so of a retired one too | Refused | `tests/cluster/operator/test_commands_in_outages.py` |
| Commands are safe to repeat | `run restart --exclude` after a stop started a run | Refused without `--run-id` or `--first-frame-id` | `test_repeated_restart_after_a_stop_starts_no_run` |
| A finding has its times and nodes | `no_majority` lasted 30 ms, and named healthy replicas | It starts at the last record before it, and names only replicas that do not answer | `DiagnosisTest.APastLossOfTheMajority*` |
| `receiver_down` is a fault | Also a retired receiver got it | Not while it is retired | `DiagnosisTest.ARetiredReceiver*` |
| `no_majority` means that no replica knows a leader | A wrong key gave it too | `diagnose` fails with the cause, and `status` says that the state is unknown | `test_wrong_key_is_no_loss_of_the_majority` |
| `replicas` warns if one host stops the schedulers | Not for one address without `hosts` | Addresses count too | `ConfigCheckTest.ReplicasWithOneAddressShareAHost` |
| The HTML report has the run's drops | It included ids outside the run | They are clipped | `test_totals_are_those_of_the_run_report` |
| The tutorial's check has two warnings | Three | Text | None |

Pages that contradicted each other now agree: on the exit status 5 of `diagnose`, on when a frame is `failed`, on the time in
which a stall fills the farm, on `outside_run`, on monitors during a resize, and on the changelog's claims about duplicate senders,
run ids, `run restart` and redelivery.

Three statements seemed to contradict a promise:

| Statement | Result |
|---|---|
| At most 8 backups are in transfer | [Fixed](many-backups-at-once.md) |
| Some drops name no node | A drop at the receivers' links [names them](receiver-overload-goodput.md). The others [have no node to name](limits-in-place-of-fixes.md#these-break-no-promise). |
| Receivers reconnect in 1 s, but redial after up to 3 or 5.6 s | Those delays are of spare and idle connections. With a cluster file of 1,400 receivers, of which 4 ran, a receiver saved its next frame 0.04 to 1.02 s after each of ten silent partitions of 1 to 40 s. The page now says which connections it means. |
