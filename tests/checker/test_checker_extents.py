"""P4 and P6 for receivers with buffer_bytes. A frame has 3,072 bytes, and a buffer holds two."""

import pytest
from synthetic_run import RECEIVER_COUNT, get_failures, list_names

from tfb_cluster.checker.records import Outcome

EXTENT_BYTES = 3072


def place_frame(frame, receiver_index, offset, done_s=None):
    frame.save_frame(receiver_index, done_s=done_s)
    frame.acquisitions[0].extent = (offset, EXTENT_BYTES)


@pytest.fixture(name="run")
def create_run_with_buffers(run):
    run.scenario_suffix = "buffer_mean_frames = 2"
    for frame in run.frames:
        place_frame(frame, frame.frame_id % RECEIVER_COUNT, 0)
    return run


@pytest.mark.parametrize(
    ("offset", "expected"),
    [(EXTENT_BYTES, {}), (EXTENT_BYTES - 64, {"credit": 1}), (EXTENT_BYTES + 64, {"credit": 1})],
)
def test_frame_must_lie_beside_a_held_one_and_within_the_buffer(run, offset, expected):
    place_frame(run.frames[40], 0, 0, done_s=4.7)
    place_frame(run.frames[44], 0, offset)
    assert get_failures(run.check_promises()) == expected


def test_saved_frame_occupies_its_extent_before_its_acquisition(run):
    place_frame(run.frames[40], 0, 0, done_s=4.6)
    run.frames[44].acquisitions[0].acquire_s = 4.65
    assert get_failures(run.check_promises()) == {"credit": 1}


@pytest.mark.parametrize(("last_offset", "is_forced"), [(64, True), (0, False)])
def test_refusal_is_forced_only_without_a_contiguous_extent(run, last_offset, is_forced):
    run.add_fault("set_speed", list_names("reconstruction", RECEIVER_COUNT), 4, 8, factor=0)
    frames = run.list_frames(4, 8)
    for index, offset in enumerate([1024, 1024, 1024, last_offset]):
        place_frame(frames[index], index, offset, done_s=7.99)
    for frame in frames[RECEIVER_COUNT:]:
        frame.drop_frame(Outcome.NO_CREDIT, latency_s=0.2)
    assert ("refusal" not in get_failures(run.check_promises())) == is_forced
