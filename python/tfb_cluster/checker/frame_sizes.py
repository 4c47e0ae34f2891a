"""Computes a frame's size as harness/emulator/workload.cpp does: no record has a refused one's."""

import math

from tfb_cluster.scenario import PIECE_ALIGNMENT_BYTES, Action, Scenario

_MAX_DEVIATIONS = 4
_FRAME_SIZE_STREAM = 0
_PIECE_STREAM = 1
_WORD_MASK = 2**64 - 1


class _KeyedRandom:
    def __init__(self, *keys: int) -> None:
        self._state = 0
        for key in keys:
            self._state ^= key
            self._state = self._draw_word()

    def _draw_word(self) -> int:
        word = self._state = (self._state + 0x9E3779B97F4A7C15) & _WORD_MASK
        word = ((word ^ word >> 30) * 0xBF58476D1CE4E5B9) & _WORD_MASK
        word = ((word ^ word >> 27) * 0x94D049BB133111EB) & _WORD_MASK
        return word ^ word >> 31

    def draw_fraction(self) -> float:
        return (self._draw_word() >> 11) * 2.0**-53

    def draw_log_normal(self, sigma: float) -> float:
        if sigma == 0:
            return 1.0
        radius = math.sqrt(-2 * math.log(1 - self.draw_fraction()))
        normal = radius * math.cos(2 * math.pi * self.draw_fraction())
        return math.exp(sigma * (max(-_MAX_DEVIATIONS, min(normal, _MAX_DEVIATIONS)) - sigma / 2))


def _compute_luminosity(scenario: Scenario, time_s: float) -> float:
    luminosity = 1.0
    for event in scenario.events:
        if event.action == Action.SET_LUMINOSITY and event.at_s <= time_s < event.end_s:
            elapsed_s = time_s - event.at_s
            progress = elapsed_s / event.ramp_s if elapsed_s < event.ramp_s else 1
            luminosity *= 1 + (event.factor - 1) * progress
    return luminosity


def compute_frame_bytes(scenario: Scenario, key: tuple[int, int], nominal_time_s: float) -> int:
    """Returns the sum of the aligned sizes of all senders' pieces."""
    random = _KeyedRandom(scenario.seed, _FRAME_SIZE_STREAM, *key)
    factor = random.draw_log_normal(scenario.frame_size_sigma)
    factor *= _compute_luminosity(scenario, nominal_time_s)
    block_count = 0
    for index, group in enumerate(scenario.senders):
        random = _KeyedRandom(scenario.seed, _PIECE_STREAM, *key, index)
        if random.draw_fraction() >= group.empty_fraction:
            size = int(group.piece_bytes * factor * random.draw_log_normal(group.piece_size_sigma))
            block_count += -(-size // PIECE_ALIGNMENT_BYTES)
    return block_count * PIECE_ALIGNMENT_BYTES
