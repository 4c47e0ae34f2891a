"""Avoidable drops, P3, P6 and P8."""

import pytest
from synthetic_run import RECEIVER_COUNT, SLOT_COUNT, get_failures, list_names

from tfb_cluster.checker.records import Outcome, PieceKind

FRAME_ID = 50  # Due at 5 s.
RECEIVERS = list_names("receiver", RECEIVER_COUNT)
SCHEDULERS = list_names("scheduler", 3)


def test_release_before_outcome_is_violation(run):
    frame = run.frames[FRAME_ID]
    frame.drop_frame(Outcome.MISSING_PIECE, senders=["sender-0"])
    frame.withhold_piece(0, PieceKind.OMITTED)
    frame.pieces[1].release_s -= 0.001
    assert get_failures(run.check_promises()) == {"retention": 1}


@pytest.mark.parametrize("action", ["kill", "pause", "isolate"])
def test_frame_must_survive_its_receiver(run, action):
    run.add_fault(action, ["receiver-1"], 5.005, 9)
    run.frames[FRAME_ID].save_frame(2, latency_s=0.2, revoked_receivers=[1])
    assert get_failures(run.check_promises()) == {}
    run.frames[FRAME_ID].drop_frame(
        Outcome.TRANSFER_TIMEOUT, senders=["sender-0"], receiver="receiver-1", revoked_receivers=[1]
    )
    assert get_failures(run.check_promises()) == {"retention": 1, "avoidable": 1}


@pytest.mark.parametrize(
    ("action", "start_s", "end_s", "peers", "is_forced"),
    [
        ("pause", 4.9, 6.21, [], True),
        ("pause", 4.9, 6.19, [], False),
        ("kill", 4.9, 5.1, [], False),
        ("wipe", 5.01, 5.1, [], True),
        ("wipe", 4.0, 4.5, [], False),
        ("isolate", 6.3, 9, [], False),
        ("partition", 4, 9, RECEIVERS, True),
        ("partition", 4, 9, SCHEDULERS, True),
        ("partition", 4, 9, RECEIVERS[1:], False),
        ("partition", 4, 9, SCHEDULERS[1:], False),
        ("reset_connections", 5, 5, [], False),
    ],
)
def test_sender_fault_forces_drop_only_if_piece_cannot_be_sent(
    run, action, start_s, end_s, peers, is_forced
):
    run.add_fault(action, ["sender-1"], start_s, end_s, peers)
    run.frames[FRAME_ID].drop_frame(Outcome.MISSING_PIECE, senders=["sender-1"])
    assert run.check_promises()["avoidable_drop_count"] == (0 if is_forced else 1)


@pytest.mark.parametrize(("delay_s", "expected"), [(1.21, {}), (1.19, {"avoidable": 1})])
def test_late_piece_forces_drop_only_beyond_the_limit(run, delay_s, expected):
    run.add_fault("delay_pieces", ["readout-1"], 5, 5.05, delay_ms=delay_s * 1000)
    run.frames[FRAME_ID].drop_frame(Outcome.MISSING_PIECE, senders=["sender-1"])
    run.frames[FRAME_ID].pieces[1].publish_s += delay_s
    assert get_failures(run.check_promises()) == expected


def test_sender_overflow_is_avoidable(run):
    run.frames[FRAME_ID].drop_frame(Outcome.SENDER_OVERFLOW, senders=["sender-1"])
    run.frames[FRAME_ID].withhold_piece(1, PieceKind.OVERFLOW)
    assert get_failures(run.check_promises()) == {"avoidable": 1}


def stall_reconstruction(run, held_count):
    """Holds frames from 4 s to 8 s, and refuses the other frames due until 7.8 s."""
    run.add_fault("set_speed", list_names("reconstruction", RECEIVER_COUNT), 4, 8, factor=0)
    frames = run.list_frames(4, 8)
    for frame in frames[:held_count]:
        frame.save_frame(frame.frame_id % RECEIVER_COUNT, done_s=7.99)
    for frame in frames[held_count:]:
        frame.drop_frame(Outcome.NO_CREDIT, latency_s=0.2)
    return len(frames) - held_count


def test_refusal_with_every_slot_in_use_is_forced(run):
    refused_count = stall_reconstruction(run, RECEIVER_COUNT * SLOT_COUNT)
    report = run.check_promises()
    assert get_failures(report) == {}
    assert report["forced_drop_counts"] == {"receivers_full": refused_count}


@pytest.mark.parametrize(("release_s", "is_refusal_due"), [(7.99, True), (5.5, False)])
def test_lost_frame_has_its_slot_until_its_release(run, release_s, is_refusal_due):
    stall_reconstruction(run, RECEIVER_COUNT * SLOT_COUNT)
    run.add_fault("wipe", ["sender-0", *list_names("receiver", RECEIVER_COUNT)], 5.3, 5.35)
    for frame in run.list_frames(4, 8)[: RECEIVER_COUNT * SLOT_COUNT]:
        frame.lose_frame(release_s)
    assert ("refusal" not in get_failures(run.check_promises())) == is_refusal_due


def test_refusal_with_one_free_slot_is_violation(run):
    refused_count = stall_reconstruction(run, RECEIVER_COUNT * SLOT_COUNT - 1)
    report = run.check_promises()
    assert get_failures(report) == {"refusal": refused_count, "avoidable": refused_count}
    assert report["first_violations"][0]["node"] == "receiver-3"


@pytest.mark.parametrize(("action", "is_healthy"), [("drain", False), ("reset_connections", True)])
def test_free_slot_counts_only_on_a_healthy_receiver(run, action, is_healthy):
    stall_reconstruction(run, RECEIVER_COUNT * SLOT_COUNT - 1)
    run.add_fault(action, ["receiver-3"], 4, 4.5)
    assert ("refusal" in get_failures(run.check_promises())) == is_healthy


def test_building_must_resume_after_overload(run):
    stall_reconstruction(run, RECEIVER_COUNT * SLOT_COUNT)
    run.frames[83].drop_frame(Outcome.NO_CREDIT, latency_s=0.2)
    assert get_failures(run.check_promises()) == {"refusal": 1, "avoidable": 1}


@pytest.mark.parametrize(
    ("faults", "is_forced"),
    [
        ([("kill", [0], 4.9, 9)], False),
        ([("isolate", [0], 4.9, 9)], False),
        ([("partition", [0], 4.9, 9, SCHEDULERS[1:2])], False),
        ([("kill", [0, 1], 4.9, 9)], True),
        ([("kill", [0], 1, 2), ("kill", [1], 4.9, 9)], False),
        ([("wipe", [0], 1, 4.8), ("pause", [1], 4.9, 9)], True),  # Replica 0 is recovering.
        ([("kill", [0], 1, 9), ("kill", [1], 2, 3)], False),
        ([("kill", [0], 1, 9), ("wipe", [1], 2, 3)], True),  # Replica 1 waits for replica 0.
        ([("kill", [0], 1, 9), ("pause", [1], 2, 3)], False),
        ([("partition", [0], 4.9, 9, SCHEDULERS[1:]), ("kill", [1], 4.9, 9)], True),
    ],
)
def test_drop_is_forced_only_without_majority(run, faults, is_forced):
    for action, indexes, *arguments in faults:
        run.add_fault(action, [SCHEDULERS[index] for index in indexes], *arguments)
    run.frames[FRAME_ID].drop_frame(Outcome.SCHEDULER_UNAVAILABLE, latency_s=1.9)
    assert get_failures(run.check_promises()) == (
        {} if is_forced else {"failover": 1, "avoidable": 1}
    )


def test_recovery_of_the_majority_must_be_automatic(run):
    run.add_fault("kill", SCHEDULERS, 1, 3.9)
    run.frames[FRAME_ID].drop_frame(Outcome.SCHEDULER_UNAVAILABLE, latency_s=1.9)
    assert get_failures(run.check_promises()) == {"failover": 1, "avoidable": 1}


def test_drop_without_majority_must_not_name_a_healthy_sender(run):
    run.add_fault("kill", SCHEDULERS, 4, 6.5)
    run.frames[FRAME_ID].drop_frame(Outcome.MISSING_PIECE, senders=["sender-1"])
    assert get_failures(run.check_promises()) == {"outcome": 1}
    run.add_fault("pause", ["sender-1"], 6.4, 6.8)
    assert get_failures(run.check_promises()) == {}


@pytest.mark.parametrize(
    ("faults", "is_forced"),
    [
        ([("pause", ["sender-1"], 5.29, 9)], True),
        ([("pause", ["sender-1"], 5.31, 9)], False),  # The frame had 0.3 s to be saved.
        ([("wipe", ["sender-1"], 5.31, 9)], False),
        ([("pause", SCHEDULERS, 5.31, 9)], False),
        ([("pause", SCHEDULERS, 4, 6.19)], False),
        ([("kill", SCHEDULERS, 4, 6.01)], True),
        ([("rollback", SCHEDULERS[1:], 4, 5.99)], False),
        ([("pause", SCHEDULERS, 4, 5.6), ("pause", ["sender-1"], 5.5, 9)], True),
    ],
)
def test_outage_forces_drop_only_if_it_covers_the_time_to_send(run, faults, is_forced):
    for fault in faults:
        run.add_fault(*fault)
    run.frames[FRAME_ID].drop_frame(Outcome.SCHEDULER_UNAVAILABLE, latency_s=1.9)
    assert run.check_promises()["avoidable_drop_count"] == (0 if is_forced else 1)


def test_frames_that_expire_before_a_late_run_start_are_avoidable_drops(run):
    for frame in run.frames[:3]:
        frame.drop_frame(Outcome.OUTSIDE_RUN)
    report = run.check_promises()
    assert get_failures(report) == {"avoidable": 3}


def test_outage_does_not_excuse_outside_run_after_a_saved_frame(run):
    run.add_fault("kill", ["scheduler-0", "scheduler-1"], 4.9, 9)
    run.frames[FRAME_ID].drop_frame(Outcome.OUTSIDE_RUN, latency_s=1.9)
    assert get_failures(run.check_promises()) == {"outcome": 1}
