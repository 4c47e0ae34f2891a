"""P5."""

import random

import pytest
from synthetic_run import RECEIVER_COUNT, SyntheticRun, get_failures, list_names

from tfb_cluster.checker.balance import check_balance
from tfb_cluster.checker.intervals import IntervalSet
from tfb_cluster.checker.verdict import format_verdict

RECEIVERS = list_names("receiver", RECEIVER_COUNT)


def starve_receiver(run, start_s, turn_count):
    """Gives turns of receiver 0 to the other receivers."""
    for turn, frame in enumerate(run.list_frames(start_s, run.duration_s)[::4][:turn_count]):
        frame.save_frame(1 + turn % 3)


@pytest.mark.parametrize(("turn_count", "expected"), [(14, {}), (16, {"balance": 1})])
def test_share_is_checked_in_windows_not_over_the_whole_run(tmp_path, turn_count, expected):
    run = SyntheticRun(tmp_path, duration_s=150)
    starve_receiver(run, 56, turn_count)  # The turns straddle 60 s; the share is 150.
    report = run.check_promises()
    assert get_failures(report) == expected
    assert report["balance"]["window_s"] == 60
    assert report["balance"]["worst_deviation"] == pytest.approx(turn_count / 150, abs=1 / 150)
    assert ("every promise holds" in format_verdict(report)) == (not expected)


@pytest.mark.parametrize(("turn_count", "expected"), [(14, {}), (16, {"balance": 1})])
def test_short_run_has_the_bound_of_a_whole_window(run, turn_count, expected):
    starve_receiver(run, 4, turn_count)  # The share is 50 in 20 s, and would be 150 in 60 s.
    report = run.check_promises()
    assert get_failures(report) == expected
    assert report["balance"]["worst_deviation"] == pytest.approx(turn_count / 50)
    assert "every promise holds" not in format_verdict(report)


@pytest.mark.parametrize(
    ("action", "targets", "peers", "is_excluded"),
    [
        ("kill", ["receiver-0"], [], True),
        ("set_speed", ["reconstruction-0"], [], True),
        ("partition", ["sender-0"], ["receiver-0"], True),
        ("partition", ["scheduler-0"], RECEIVERS, False),
        ("partition", ["receiver-1"], ["scheduler-0", "receiver-0"], False),
        ("partition", ["receiver-0"], ["scheduler-0", "receiver-1"], True),
        ("loss", RECEIVERS, [], False),
        ("reset_connections", ["receiver-0"], [], False),
        ("kill", ["receiver-1"], [], False),
    ],
)
def test_only_a_specific_fault_excludes_a_receiver(tmp_path, action, targets, peers, is_excluded):
    run = SyntheticRun(tmp_path, duration_s=62)
    starve_receiver(run, 4, 20)
    run.add_fault(action, targets, 4, 9, peers)
    nodes = [violation["node"] for violation in run.check_promises()["first_violations"]]
    assert nodes[:1] == ([] if is_excluded else ["receiver-0"])


@pytest.mark.parametrize(("fault_end_s", "expected"), [(7.0, {}), (1.0, {"balance": 1})])
def test_exclusion_ends_five_seconds_after_the_fault(tmp_path, fault_end_s, expected):
    run = SyntheticRun(tmp_path, duration_s=80)
    starve_receiver(run, 6, 22)
    run.add_fault("pause", ["receiver-0"], 0.5, fault_end_s)
    assert get_failures(run.check_promises()) == expected


@pytest.mark.parametrize(("counts", "expected"), [((4, 6), set()), ((3, 7), {0, 1})])
def test_small_share_has_a_bound_of_whole_frames(counts, expected):
    saves = [(60.0 - turn, index) for index, count in enumerate(counts) for turn in range(count)]
    assert set(check_balance(saves, [1, 1], [IntervalSet()] * 2).violations) == expected


def check_every_window(saves, capacities_hz, unhealthy_times):
    """All times are integers, so the windows that start at half seconds cover every case."""
    worst = {}
    last_start_s = max(time_s for time_s, _ in saves) - 60
    for start_s in [*(second + 0.5 for second in range(last_start_s)), last_start_s]:
        counts = {
            index: sum(
                start_s < time_s <= start_s + 60 for time_s, owner in saves if owner == index
            )
            for index, intervals in enumerate(unhealthy_times)
            if not any(start <= start_s + 60 and end > start_s for start, end in intervals)
        }
        for index, count in counts.items():
            load = sum(counts.values()) / sum(capacities_hz[other] for other in counts)
            share = load * capacities_hz[index]
            worst[index] = max(worst.get(index, 0), abs(count - share) / max(share, 11))
    return worst


@pytest.mark.parametrize("seed", range(20))
def test_sweep_equals_evaluation_of_every_window(seed):
    generator = random.Random(seed)
    capacities_hz = [generator.uniform(0.5, 2) for _ in range(6)]
    owners = generator.choices(range(6), capacities_hz, k=500)
    saves = [(generator.randint(1, 200), index) for index in owners]
    unhealthy_times = [
        IntervalSet(
            (start_s, start_s + generator.randint(1, 20))
            for start_s in generator.sample(range(200), generator.randint(0, 2))
        )
        for _ in capacities_hz
    ]
    deviations = check_balance(saves, capacities_hz, unhealthy_times).worst_deviations
    found = {index: abs(deviation.fraction) for index, deviation in deviations.items()}
    assert found == pytest.approx(check_every_window(saves, capacities_hz, unhealthy_times))


def test_window_that_an_outage_nearly_fills_stays_within_the_tolerance():
    receiver_count = 100
    times_s = [*range(1000), *range(1600, 2600)]
    saves = [(time_s / 10, index % receiver_count) for index, time_s in enumerate(times_s)]
    result = check_balance(saves, [1] * receiver_count, [IntervalSet([])] * receiver_count)
    assert result.violations == {}
    assert max(abs(entry.fraction) for entry in result.worst_deviations.values()) <= 0.1
