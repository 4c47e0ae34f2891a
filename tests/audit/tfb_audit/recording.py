"""Computes the digest of a failed frame's file, from the format in docs/guide/recordings.md."""

import struct
from pathlib import Path

WORD_MASK = 2**64 - 1
ALIGNMENT_BYTES = 64


def mix_words(first: int, second: int) -> int:
    """Equal to mix_words in client_support.h."""
    value = ((first ^ first >> 31) * 0x9E3779B97F4A7C15 + second + 1) & WORD_MASK
    value = (value ^ value >> 29) * 0xBF58476D1CE4E5B9 & WORD_MASK
    return value ^ value >> 32


def hash_piece(sender_id: int, payload: bytes) -> int:
    state = mix_words(sender_id, len(payload))
    for offset in range(0, len(payload), 8):
        state = mix_words(state, int.from_bytes(payload[offset : offset + 8], "little"))
    return state


def hash_recorded_frame(path: Path) -> int:
    content = path.read_bytes()[ALIGNMENT_BYTES:]
    (piece_count,) = struct.unpack_from("<Q", content, 16)
    entries_end = 32 + 32 * piece_count
    payloads = content[entries_end + -entries_end % ALIGNMENT_BYTES :]
    digests = (
        hash_piece(sender_id, payloads[offset : offset + size])
        for sender_id, offset, size, _ in struct.iter_unpack("<4Q", content[32:entries_end])
    )
    return sum(digests) % 2**32
