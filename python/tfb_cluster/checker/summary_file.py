"""The stored form of a HostSummary: a ZIP archive of one JSON header and binary columns."""

import json
import lzma
import zipfile
import zlib
from collections import Counter
from pathlib import Path

import numpy as np
import numpy.typing as npt

from tfb_cluster.checker.columns import PackedColumn
from tfb_cluster.checker.frame_index import FrameIndex
from tfb_cluster.checker.records import NEVER, EvidenceError
from tfb_cluster.checker.summary import HostSummary, ReadoutSummary

FORMAT = ["tfb-cluster-summary", 1]
# Stored times are coarser than recorded ones. Rounding never shortens a latency.
DUE_RESOLUTION_NS = 250_000
LATENCY_RESOLUTION_NS = 250_000
# LZMA gives the smallest file, but would take minutes for a host with more pieces than this.
_MAX_LZMA_PIECE_COUNT = 10_000_000
_READOUT_COLUMNS = (
    "kinds",
    "outcomes",
    "duplicate_outcomes",
    "early_release_mask",
    "late_publication_mask",
)


Integers = npt.NDArray[np.int64]


def _pack_integers(values: Integers) -> bytes:
    """Stores each byte position contiguously, which compresses to little more than the entropy."""
    return values.astype(np.uint32).view(np.uint8).reshape(-1, 4).T.tobytes()


def _unpack_integers(planes: bytes, count: int) -> Integers:
    content = np.frombuffer(planes, np.uint8).reshape(4, count).T.tobytes()
    return np.frombuffer(content, np.uint32).astype(np.int64)


def _get_nominal_ticks(frames: FrameIndex, tick_ns: int) -> Integers:
    ticks: Integers = np.rint(np.array(frames.nominal_times_s) * 1e9).astype(np.int64) // tick_ns
    return ticks


def save_summary(summary: HostSummary, frames: FrameIndex, path: Path) -> None:
    header = {
        "format": FORMAT,
        "tick_ns": summary.tick_ns,
        "readouts": [
            [readout.sender_index, readout.error_count, readout.unpack_late_outcomes().tolist()]
            for readout in summary.readouts
        ],
        "lateness": sorted(summary.piece_count_by_lateness_us.items()),
        "receivers": list(summary.reconstruction_records),
        "errors": summary.errors,
        "cpu_waits": summary.cpu_wait_unix_times_s,
    }
    tick_ns = summary.tick_ns
    due_times = summary.due_times.astype(np.int64)
    nominal_times = _get_nominal_ticks(frames, tick_ns) if summary.readouts else due_times
    delays = np.maximum(0, due_times - nominal_times) * tick_ns // DUE_RESOLUTION_NS
    latencies_ns = np.maximum(0, summary.outcome_times - due_times) * tick_ns
    latencies = -(-latencies_ns // LATENCY_RESOLUTION_NS)
    latencies[summary.outcome_times == NEVER] = NEVER
    is_small = len(summary.readouts) * len(frames) <= _MAX_LZMA_PIECE_COUNT
    compression = zipfile.ZIP_LZMA if is_small else zipfile.ZIP_DEFLATED
    with zipfile.ZipFile(path, "w", compression, compresslevel=1) as archive:
        archive.writestr("header.json", json.dumps(header))
        archive.writestr("delays", _pack_integers(delays))
        archive.writestr("latencies", _pack_integers(latencies))
        for name in _READOUT_COLUMNS:
            with archive.open(name, "w", force_zip64=True) as file:
                for readout in summary.readouts:
                    file.write(getattr(readout, name).unpack_bytes())
        for receiver_index, content in summary.reconstruction_records.items():
            archive.writestr(f"reconstruction-{receiver_index}", content)


def _read_summary(archive: zipfile.ZipFile, frames: FrameIndex) -> HostSummary:
    header = json.loads(archive.read("header.json"))
    if header["format"] != FORMAT:
        raise ValueError(f"format is {header['format']}: expected {FORMAT}")
    tick_ns = header["tick_ns"]
    summary = HostSummary(
        tick_ns,
        piece_count_by_lateness_us=Counter(dict(header["lateness"])),
        reconstruction_records={
            index: archive.read(f"reconstruction-{index}") for index in header["receivers"]
        },
        errors=header["errors"],
        cpu_wait_unix_times_s=header.get("cpu_waits", {}),
    )
    if not header["readouts"]:
        return summary
    delays = _unpack_integers(archive.read("delays"), len(frames))
    due_times = _get_nominal_ticks(frames, tick_ns) + delays * DUE_RESOLUTION_NS // tick_ns
    summary.due_times = due_times.astype(np.uint32)
    latencies = _unpack_integers(archive.read("latencies"), len(frames))
    outcome_times = due_times + latencies * LATENCY_RESOLUTION_NS // tick_ns
    summary.outcome_times = np.where(latencies == NEVER, NEVER, outcome_times).astype(np.uint32)
    columns = {}
    for name in _READOUT_COLUMNS:
        with archive.open(name) as file:
            columns[name] = [PackedColumn(file.read(len(frames))) for _ in header["readouts"]]
    for position, (sender_index, error_count, late_outcomes) in enumerate(header["readouts"]):
        own_columns = {name: column[position] for name, column in columns.items()}
        own_columns["late_outcomes"] = PackedColumn(np.array(late_outcomes, np.float64).tobytes())
        summary.readouts.append(ReadoutSummary(sender_index, error_count, **own_columns))
    return summary


def load_summary(path: Path, frames: FrameIndex) -> HostSummary:
    try:
        with zipfile.ZipFile(path) as archive:
            return _read_summary(archive, frames)
    except (OSError, ValueError, KeyError, zipfile.BadZipFile, lzma.LZMAError, zlib.error) as error:
        raise EvidenceError(f"{path}: {error}") from error
