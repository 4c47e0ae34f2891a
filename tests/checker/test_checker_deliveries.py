"""P2, P4 and P7."""

import pytest
from synthetic_run import SLOT_COUNT, START_UNIX_S, Acquisition, get_failures

from tfb_cluster.checker.records import Outcome, PieceKind

FRAME_ID = 50  # Due at 5 s, and reconstructed on receiver 2 from 5.02 to 5.32 s.


@pytest.mark.parametrize(
    ("key", "value"), [("piece_count", 2), ("invalid_piece_count", 1), ("receiver_index", 3)]
)
def test_partial_corrupt_or_misdirected_frame_is_violation(run, key, value):
    setattr(run.frames[FRAME_ID].acquisitions[0], key, value)
    assert get_failures(run.check_promises()) == {"exactly_once": 1}


def test_delivery_on_second_receiver_is_violation_despite_a_fault(run):
    run.add_fault("wipe", ["receiver-2"], 5.1, 6)
    run.frames[FRAME_ID].acquisitions.append(Acquisition(3, 7, 7.1, is_possible_redelivery=True))
    assert get_failures(run.check_promises()) == {"exactly_once": 1}


def test_delivery_of_dropped_frame_is_violation(run):
    frame = run.frames[FRAME_ID]
    frame.drop_frame(Outcome.MISSING_PIECE, senders=["sender-0"])
    frame.withhold_piece(0, PieceKind.OMITTED)
    frame.acquisitions.append(Acquisition(2, 5.02, 5.32))
    assert get_failures(run.check_promises()) == {"exactly_once": 1}


def test_saved_frame_with_unpublished_piece_is_violation(run):
    run.frames[FRAME_ID].withhold_piece(0, PieceKind.OMITTED)
    assert get_failures(run.check_promises()) == {"exactly_once": 1}


def test_second_save_in_ledger_is_violation(run):
    run.frames[FRAME_ID].add_record(5.1, "frame_saved", receiver="receiver-1", is_copy=False)
    assert get_failures(run.check_promises()) == {"exactly_once": 1}


def test_save_by_superseded_attempt_is_violation(run):
    run.frames[FRAME_ID].save_frame(2, revoked_receivers=[1])
    run.frames[FRAME_ID].get_record("frame_saved")["attempt"] = 1
    assert get_failures(run.check_promises()) == {"exactly_once": 1}


@pytest.mark.parametrize(
    ("action", "target", "start_s", "is_marked", "expected"),
    [
        ("kill", "reconstruction-2", 5.1, True, {}),
        ("wipe", "receiver-2", 5.33, True, {}),  # The release may be uncommitted.
        ("kill", "reconstruction-2", 5.1, False, {"exactly_once": 1}),
        ("kill", "receiver-2", 5.1, True, {"exactly_once": 1}),  # The holder survives.
        ("rollback", "receiver-2", 7.0, True, {"exactly_once": 1}),  # The release is committed.
    ],
)
def test_redelivery_needs_a_lost_holder(run, action, target, start_s, is_marked, expected):
    run.add_fault(action, [target], start_s, 8)
    frame = run.frames[FRAME_ID]
    frame.acquisitions.append(Acquisition(2, 8.1, 8.2, is_possible_redelivery=is_marked))
    assert get_failures(run.check_promises()) == expected


@pytest.mark.parametrize("override", [{"credit_limit": 12}, {"incarnation": 1}, {"number": 0}])
def test_assignment_without_credit_is_violation(run, override):
    run.frames[198].get_record("frame_assigned").update(override)
    assert get_failures(run.check_promises()) == {"credit": 1}


@pytest.mark.parametrize("is_ledger_truthful", [True, False])
@pytest.mark.parametrize("held_count", [SLOT_COUNT, SLOT_COUNT + 1])
def test_more_frames_than_slots_is_violation(run, held_count, is_ledger_truthful):
    frames = run.frames[FRAME_ID::4][:held_count]
    for frame in frames:
        records = frame.records
        frame.save_frame(2, done_s=frames[-1].due_s + 0.3)
        if not is_ledger_truthful:
            frame.records = records
    assert set(get_failures(run.check_promises())) == (
        {"credit"} if held_count > SLOT_COUNT else set()
    )


@pytest.mark.parametrize("acquisitions", [[], [Acquisition(2, 5.02, None)]])
def test_saved_frame_must_be_reconstructed_after_a_wipe(run, acquisitions):
    run.add_fault("wipe", ["receiver-2"], 5.1, 6)
    run.frames[FRAME_ID].acquisitions = acquisitions
    assert get_failures(run.check_promises()) == {"durability": 1}


@pytest.mark.parametrize(
    ("sender_wipe_s", "expected"), [(5.5, {}), (4.0, {"durability": 1}), (9.0, {"durability": 1})]
)
def test_frame_may_be_lost_only_with_both_copies(run, sender_wipe_s, expected):
    run.add_fault("wipe", ["receiver-2"], 5.1, 6)
    run.add_fault("wipe", ["sender-0"], sender_wipe_s, sender_wipe_s + 0.01)
    run.frames[FRAME_ID].acquisitions = []
    run.frames[FRAME_ID].get_record("frame_released")["result"] = "lost"
    assert get_failures(run.check_promises()) == expected


def test_piece_published_after_a_wipe_is_not_lost(run):
    run.add_fault("wipe", ["receiver-2"], 5.1, 6)
    run.add_fault("wipe", ["sender-0"], 4.0, 5.05)
    run.frames[FRAME_ID].acquisitions = []
    run.frames[FRAME_ID].get_record("frame_released")["result"] = "lost"
    assert get_failures(run.check_promises()) == {"durability": 1}


def test_release_of_second_copy_before_reconstruction_is_violation(run):
    run.frames[FRAME_ID].pieces[1].release_s = 5.1
    assert get_failures(run.check_promises()) == {"durability": 1}


def lose_frame(run):
    run.frames[FRAME_ID].acquisitions = []
    run.frames[FRAME_ID].get_record("frame_released")["result"] = "lost"


def add_backups(run, *receivers):
    frame = run.frames[FRAME_ID]
    for receiver in receivers:
        frame.add_record(5.1, "backup_saved", receiver=receiver)
    frame.add_record(5.1, "pieces_released")
    frame.pieces[1].release_s = 5.1


@pytest.mark.parametrize(("sender_wipe_s", "expected"), [(15.0, {}), (15.2, {"durability": 1})])
def test_frame_must_survive_a_sender_that_outlives_its_owner_by_10_s(run, sender_wipe_s, expected):
    run.add_fault("wipe", ["receiver-2"], 5.1, None)
    run.add_fault("wipe", ["sender-0"], sender_wipe_s, sender_wipe_s + 0.01)
    lose_frame(run)
    assert get_failures(run.check_promises()) == expected


@pytest.mark.parametrize(
    ("holders", "expected"),
    [(["receiver-1"], {}), (["receiver-2"], {"durability": 1}), ([], {"durability": 1})],
)
def test_senders_may_release_early_only_with_a_backup_elsewhere(run, holders, expected):
    add_backups(run, *holders)
    assert get_failures(run.check_promises()) == expected


@pytest.mark.parametrize(
    ("second_node", "expected"), [("receiver-3", {}), ("sender-0", {"durability": 1})]
)
def test_frame_with_backups_may_be_lost_only_with_all_of_them(run, second_node, expected):
    run.add_fault("wipe", ["receiver-2"], 5.05, None)
    run.add_fault("wipe", ["receiver-1", second_node], 12, 12.01)
    add_backups(run, "receiver-1", "receiver-3")
    lose_frame(run)
    assert get_failures(run.check_promises()) == expected


@pytest.mark.parametrize(
    ("wiped_names", "expected"),
    [(["sender-0", "receiver-1"], {}), (["sender-0"], {"durability": 1})],
)
def test_backup_before_the_release_of_the_pieces_prevents_a_loss(run, wiped_names, expected):
    run.frames[FRAME_ID].add_record(5.05, "backup_saved", receiver="receiver-1")
    run.add_fault("wipe", ["receiver-2"], 5.1, 6)
    run.add_fault("wipe", wiped_names, 5.5, 5.51)
    lose_frame(run)
    assert get_failures(run.check_promises()) == expected


@pytest.mark.parametrize(("exit_count", "expected"), [(3, {}), (2, {"durability": 1})])
def test_frame_may_fail_only_after_max_delivery_count_exits(run, exit_count, expected):
    frame = run.frames[FRAME_ID]
    frame.get_record("frame_released")["result"] = "failed"
    frame.acquisitions = []
    for index in range(exit_count):
        acquire_s = 5.02 + index / 10
        frame.acquisitions.append(Acquisition(2, acquire_s, None, is_possible_redelivery=index > 0))
        run.add_fault("kill", ["reconstruction-2"], acquire_s + 0.02, acquire_s + 0.04)
    assert get_failures(run.check_promises()) == expected


@pytest.mark.parametrize(("release_s", "expected"), [(5.6, {}), (5.1, {"durability": 1})])
def test_senders_may_not_release_before_the_backup(run, release_s, expected):
    frame = run.frames[FRAME_ID]
    frame.save_frame(2, done_s=5.7)
    frame.add_record(5.6, "backup_saved", receiver="receiver-1")
    frame.add_record(5.6, "pieces_released")
    frame.pieces[1].release_s = release_s
    assert get_failures(run.check_promises()) == expected


@pytest.mark.parametrize(("release_s", "expected"), [(5.6, {}), (5.4, {"durability": 1})])
def test_log_order_decides_an_early_release_after_a_clock_step(run, release_s, expected):
    run.clock_step_s = 45
    frame = run.frames[FRAME_ID]
    frame.save_frame(2, done_s=5.7)
    frame.add_record(5.6, "backup_saved", receiver="receiver-1")
    frame.add_record(5.6, "pieces_released", unix_time_us=round((START_UNIX_S + 50.6) * 1e6))
    frame.pieces[1].release_s = release_s
    assert get_failures(run.check_promises()) == expected


def test_report_lists_every_violation(run):
    for frame in run.frames[:30]:
        frame.acquisitions[0].invalid_piece_count = 1
    assert len(run.check_promises()["first_violations"]) == 30


@pytest.mark.parametrize(
    ("target", "start_s", "expected"),
    [
        ("reconstruction-2", 4, {}),
        ("reconstruction-2", 6, {"exactly_once": 1}),
        ("reconstruction-1", 4, {"exactly_once": 1}),
    ],
)
def test_return_needs_an_earlier_fault_of_the_owner(run, target, start_s, expected):
    run.add_fault("pause", [target], start_s, start_s + 1)
    run.frames[FRAME_ID].add_record(5.1, "frame_returned", receiver="receiver-2", cause="queued")
    assert get_failures(run.check_promises()) == expected


@pytest.mark.parametrize(("wipe_s", "expected"), [(5.05, {}), (9, {"durability": 1})])
def test_senders_may_release_an_incomplete_copy_without_a_backup(run, wipe_s, expected):
    run.add_fault("wipe", ["sender-0"], wipe_s, wipe_s + 0.01)
    add_backups(run)
    assert get_failures(run.check_promises()) == expected
