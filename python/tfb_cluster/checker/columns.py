"""Vectorized operations on byte columns: a run has hundreds of millions of pieces."""

import zlib
from collections.abc import Container

import numpy as np


class PackedColumn:
    """A compressed column. A readout's columns consist of long ranges of equal values."""

    def __init__(self, column: bytes) -> None:
        self._content = zlib.compress(column, 1)

    def unpack_bytes(self) -> bytes:
        return zlib.decompress(self._content)


def select_values(column: bytes, values: Container[int]) -> bytes:
    """Returns a mask: 1 where the column has one of `values`, otherwise 0."""
    return column.translate(bytes(value in values for value in range(256)))


def intersect_masks(left: bytes, right: bytes) -> bytes:
    return (np.frombuffer(left, np.uint8) & np.frombuffer(right, np.uint8)).tobytes()


def find_rows(mask: bytes) -> list[int]:
    """Returns the rows in which the mask is 1."""
    rows: list[int] = np.flatnonzero(np.frombuffer(mask, np.bool_)).tolist()
    return rows
