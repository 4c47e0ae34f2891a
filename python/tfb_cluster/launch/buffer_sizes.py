"""Sizes the buffers of senders and receivers for the load of a scenario."""

import math

from tfb_cluster.scenario import (
    MIN_BUFFER_BYTES,
    PIECE_ALIGNMENT_BYTES,
    Action,
    Scenario,
    SenderGroup,
)

# The emulators clamp the normal variate of a log-normal factor to this many standard deviations.
_MAX_VARIATE = 4
# A piece without a slot is held until its deadline of 2 s. The rest is slack for readout stalls.
_UNASSIGNED_HOLD_S = 10
_MIN_MAX_PIECE_COUNT = 16  # The lowest max_piece_count that a cluster file may have.


def compute_slot_bytes(scenario: Scenario) -> int:
    """Returns a slot size that every frame fits, but for a probability of about 1e-9 per frame.

    It allows for the largest shared factor, and for pieces whose sum is six standard deviations
    above its mean while the widest of them has its maximum size.
    """
    groups = scenario.sender_groups
    mean_bytes = sum(group.count * group.piece_bytes for group in groups)
    variance = sum(
        group.count * group.piece_bytes**2 * math.expm1(group.piece_size_sigma**2)
        for group in groups
    )
    max_excess_bytes = max(_compute_max_piece_bytes(group) - group.piece_bytes for group in groups)
    payload_bytes = min(
        mean_bytes + 6 * math.sqrt(variance) + max_excess_bytes,
        sum(group.count * _compute_max_piece_bytes(group) for group in groups),
    )
    padding_bytes = len(scenario.senders) * PIECE_ALIGNMENT_BYTES
    return math.ceil(payload_bytes * _compute_max_shared_factor(scenario)) + padding_bytes


def compute_sender_buffer_bytes(scenario: Scenario, group: SenderGroup) -> int:
    """Returns the size that the readout emulator needs; see docs/development/emulators.md."""
    if ring_bytes := compute_ring_bytes(scenario, group):
        return ring_bytes
    max_piece_bytes = _compute_max_piece_bytes(group) * _compute_max_shared_factor(scenario)
    window_bytes = min(64 * group.piece_bytes, 2**30 / len(scenario.senders))
    return math.ceil(max_piece_bytes + window_bytes) + 2**20


def compute_ring_bytes(scenario: Scenario, group: SenderGroup) -> int:
    """Returns the size of `ring_duration_s` of data at the mean rate, or 0 without a ring."""
    if group.ring_duration_s is None:
        return 0
    ring_bytes = group.mean_piece_bytes * scenario.count_frames(group.ring_duration_s)
    return max(math.ceil(ring_bytes), MIN_BUFFER_BYTES)


def compute_max_piece_count(scenario: Scenario) -> int:
    """Returns the number of pieces that a sender holds while every slot of the farm is in use."""
    slot_count = sum(group.slot_count for group in scenario.receivers)
    return max(slot_count + scenario.count_frames(_UNASSIGNED_HOLD_S), _MIN_MAX_PIECE_COUNT)


def _compute_max_piece_bytes(group: SenderGroup) -> float:
    return group.piece_bytes * math.exp(_MAX_VARIATE * group.piece_size_sigma)


def _compute_max_shared_factor(scenario: Scenario) -> float:
    """Returns the largest product of the frame size factor and the luminosity factors."""
    increases = [
        event
        for event in scenario.events
        if event.action == Action.SET_LUMINOSITY and event.factor > 1
    ]
    luminosities = (
        math.prod(event.factor for event in increases if event.at_s <= latest.at_s <= event.end_s)
        for latest in increases
    )
    return math.exp(_MAX_VARIATE * scenario.frame_size_sigma) * max(luminosities, default=1.0)
