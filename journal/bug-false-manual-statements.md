# False statements of the manual

**Found by:** independent testers, models, who followed the manual or compared its pages.

Where the manual stated a promise, the code changed.

| Statement | What was true | Change | Test |
|---|---|---|---|
| `pip install .` works on Debian 12 | Only in a virtual environment | The page creates one | None |
| Without a majority a query prints what a replica knows | `frames --waiting` printed nothing | It prints the list, and exits with 3 | `test_status_without_a_majority_calls_no_sender_down` |
| `undrain` returns a receiver to service | It said so of a retired one too | Refused | `tests/cluster/test_commands_in_outages.py` |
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

## Still open

These are limits that the pages state differently from a promise. They need a change of the code, not of the text.

- A drop as `outside_run`, a restored drop and a drop at a shared limit name no node.
- An idle receiver redials a replica after up to 3 s, and a sender after up to 5.6 s.
