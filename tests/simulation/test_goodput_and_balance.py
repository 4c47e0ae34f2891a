"""The open bugs of flow control and balance, as expected failures. Each stops at its first seed."""

import pytest
from simulator_runs import BrokenPromiseError, run_seeds, run_simulator


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason=reason)


@mark_open_bug("an overloaded link can have under 95% goodput, or drop frames for too long")
def test_overloaded_links_keep_their_goodput():
    run_seeds("overloaded", 8300068, 200, ["P9:"])


@mark_open_bug("on 25 Gb/s links, a retry that meets a second delay is too late")
def test_real_size_frames_survive_tolerated_faults():
    run_seeds("real-size", 71000263, 1000, ["P3:", "P6:", "avoidable drop:"])


def list_receiver_overload_arguments(start_s):
    return (
        "--seed-count 16 --jobs 2 farm --senders 8 --receivers 40 --rate-hz 100 --piece-bytes 50e6"
        " --sender-load 0.27 --utilisation 0.4 --bottleneck receiver-links --capacity-ratio 0.8"
        f" --bottleneck-start-s {start_s}"
    ).split()


def test_overloaded_receiver_links_are_used_and_no_sender_is_named():
    run_simulator("bin/tfb-simulate", list_receiver_overload_arguments(0), [])


def test_receiver_links_that_become_overloaded_are_used_and_no_sender_is_named():
    run_simulator("bin/tfb-simulate", list_receiver_overload_arguments(3), [])


@mark_open_bug("the attempts from before the limit occupy the link, and expire")
@pytest.mark.parametrize(("link", "ratio"), [("sender-link", 0.1), ("sender-uplink", 0.15)])
def test_deeply_overloaded_link_keeps_its_goodput(link, ratio):
    arguments = (
        "farm --senders 4 --receivers 40 --rate-hz 100 --piece-bytes 1e6 --sender-load 0.27"
        f" --utilisation 0.4 --bottleneck {link} --capacity-ratio {ratio}"
    )
    run_simulator("bin/tfb-simulate", arguments.split(), ["of what the bottleneck can carry"])


def run_balance_test(program, name):
    arguments = ["--gtest_also_run_disabled_tests", f"--gtest_filter=*.DISABLED_{name}"]
    run_simulator(f"test-bin/{program}", arguments, ["P5:"])


@mark_open_bug("when faults change the healthy receivers, a small share can be missed")
def test_small_shares_stay_within_their_bound():
    run_seeds("balance", 8400799, 600, ["P5:"])


@mark_open_bug("above 1 kHz, one turn can exceed the bound of a window that is mostly idle")
def test_long_turns_stay_within_the_bound_of_an_idle_window():
    run_balance_test("scheduler_test", "StaysWithinTheBoundOfAWindowThatIsMostlyIdle")
