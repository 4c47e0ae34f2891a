"""The benchmark driver, with systems whose limits are known."""

import pytest

from tfb_bench import systems as benchmark_systems
from tfb_bench.benchmarks import FixedLoad, RateSearch, define_benchmarks
from tfb_bench.comparison import format_results, run_trial
from tfb_bench.workload import Measurement, Workload
from tfb_cluster.scenario_parser import load_scenario

WORKLOAD = Workload(sender_count=2, receiver_count=10, piece_bytes=500_000, rate_hz=100)
RATES_HZ = list(range(100, 1600, 100))


@pytest.mark.parametrize("previous_hz", [None, 0, 100, 700, 800, 1500])
@pytest.mark.parametrize(("limit_hz", "expected_hz"), [(50, 0), (750, 700), (9000, 1500)])
@pytest.mark.parametrize("failure", [Measurement(False, {}), Measurement(True, {"p99_ms": 900})])
def test_search_finds_the_highest_held_rate(previous_hz, limit_hz, expected_hz, failure):
    def measure(workload):
        return Measurement(True, {"p99_ms": 5}) if workload.rate_hz <= limit_hz else failure

    previous = None if previous_hz is None else {"rate_hz": previous_hz}
    figures = RateSearch(WORKLOAD, RATES_HZ).run(measure, previous)
    assert figures == {"rate_hz": expected_hz, "gb_per_s": expected_hz / 1000}


def test_fast_rate_is_limited_by_the_deadline_and_not_by_the_p99():
    def measure(workload):
        return Measurement(workload.rate_hz <= 22_500, {"p99_ms": 1900})

    (search,) = define_benchmarks(1, 1, 1, 1)["fast-rate"]
    assert search.run(measure, None)["rate_hz"] == 22_490


def test_fast_workload_is_a_valid_scenario(tmp_path):
    (trial,) = define_benchmarks(1, 1, 1, 1)["fast"]
    path = tmp_path / "scenario.toml"
    path.write_text(trial.workload.format_scenario(duration_s=5, seed=1))
    scenario = load_scenario(path)
    assert (len(scenario.senders), len(scenario.receivers)) == (256, 256)
    assert scenario.receivers[0].slot_count == 64


def test_paced_workload_declares_links_that_are_not_emulated(tmp_path):
    (trial,) = define_benchmarks(1, 1, 1, 1)["real-paced-sender"]
    path = tmp_path / "scenario.toml"
    path.write_text(trial.workload.format_scenario(duration_s=5, seed=1))
    receiver = load_scenario(path).receivers[0]
    assert (receiver.link_mbit_s, receiver.get_declared_link_mbit_s()) == (None, 1667)
    assert trial.workload.get_wire_time_ms() == pytest.approx(45.9, abs=0.1)


def test_systems_alternate_and_the_table_shows_the_worse_runs():
    calls = []

    def make_system(name, latencies_ms):
        def run(workload, duration_s, seed):
            calls.append(name)
            return Measurement(latencies_ms[seed - 1] < 50, {"p50_ms": latencies_ms[seed - 1]})

        return run

    systems = {"a": make_system("a", [2, 9, 1]), "b": make_system("b", [8, 7, 90])}
    table = format_results(run_trial(FixedLoad(WORKLOAD), systems, 3, 1))
    assert calls == ["a", "b"] * 3
    assert [[cell.strip() for cell in row.split("|")[1:-1]] for row in table.splitlines()[2:]] == [
        ["loss_free", "3 of 3", "2 of 3"],
        ["p50_ms", "2 (1 to 9)", "8 (7 to 90), ratio 0.25"],
    ]


def test_processing_time_keeps_the_utilisation(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(Workload(240, 1400, 4096, 3570).format_scenario(duration_s=5, seed=1))
    assert load_scenario(path).receivers[0].processing_time_s == pytest.approx(0.35, rel=0.001)


def test_only_the_baseline_needs_a_git_repository(monkeypatch, tmp_path):
    monkeypatch.setattr(benchmark_systems, "PROJECT_DIRECTORY", tmp_path)
    assert benchmark_systems.describe_commit() == "unknown"
    assert benchmark_systems.list_default_systems() == ["current", "tcp", "zmq", "sendfile"]
    with pytest.raises(benchmark_systems.BenchmarkError, match="needs a git repository"):
        benchmark_systems.prepare_system("baseline", "HEAD")
