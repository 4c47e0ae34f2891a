"""Writes the output directory of a correct run, which a test then alters."""

import json
import struct
from array import array
from dataclasses import dataclass, field

from tfb_cluster.checker import check_run, compact_records
from tfb_cluster.checker.records import NEVER, Outcome, PieceKind
from tfb_cluster.manifest import Fault, Manifest, OutputDirectory
from tfb_cluster.scenario import Action, Event, ProcessId, Role

SENDER_COUNT = 3
RECEIVER_COUNT = 4
SLOT_COUNT = 3
PERIOD_S = 0.1
LATENCY_S = 0.02
PROCESSING_TIME_S = 0.3
FRAME_BYTES = 3000
START_UNIX_S = 1_800_000_000


def parse_process(name):
    role, _, index = name.rpartition("-")
    return ProcessId(Role(role), int(index))


def make_fault(action, targets, start_s, end_s, peers=(), **keys):
    event = Event(at_s=start_s, action=Action(action), **keys)
    return Fault(
        event, list(map(parse_process, targets)), list(map(parse_process, peers)), start_s, end_s
    )


def list_names(role, count):
    return [f"{role}-{index}" for index in range(count)]


@dataclass
class Piece:
    publish_s: float | None
    outcome_s: float | None
    release_s: float | None
    outcome: Outcome
    kind: PieceKind = PieceKind.PUBLISHED


@dataclass
class Acquisition:
    receiver_index: int
    acquire_s: float
    done_s: float | None
    piece_count: int = SENDER_COUNT
    invalid_piece_count: int = 0
    is_possible_redelivery: bool = False
    extent: tuple[int, int] = (0, 0)  # Offset and size.


@dataclass
class Frame:
    frame_id: int
    pieces: list[Piece] = field(default_factory=list)
    acquisitions: list[Acquisition] = field(default_factory=list)
    records: list[tuple[float, dict]] = field(default_factory=list)  # Of the ledger, with times.

    @property
    def due_s(self):
        return self.frame_id * PERIOD_S

    def add_record(self, time_s, record_type, **fields):
        record = {"type": record_type, "run_id": 1, "frame_id": self.frame_id, **fields}
        self.records.append((time_s, record))

    def get_record(self, record_type):
        return next(record for _, record in self.records if record["type"] == record_type)

    def _reset(self, outcome, latency_s, release_s, revoked_receivers):
        outcome_s = self.due_s + latency_s
        self.pieces = [
            Piece(self.due_s, outcome_s, release_s, outcome) for _ in range(SENDER_COUNT)
        ]
        self.acquisitions, self.records = [], []
        for attempt, index in enumerate(revoked_receivers, 1):
            keys = {"attempt": attempt, "receiver": f"receiver-{index}"}
            self.add_record(self.due_s, "frame_assigned", age_us=0, **keys)
            self.add_record(self.due_s, "attempt_revoked", cause="receiver_silent", **keys)

    def save_frame(self, receiver_index, latency_s=LATENCY_S, done_s=None, revoked_receivers=()):
        saved_s = self.due_s + latency_s
        done_s = saved_s + PROCESSING_TIME_S if done_s is None else done_s
        self._reset(Outcome.SAVED, latency_s, done_s + 0.01, revoked_receivers)
        self.acquisitions = [Acquisition(receiver_index, saved_s, done_s)]
        keys = {"attempt": 99, "receiver": f"receiver-{receiver_index}"}
        age_us = round(latency_s * 1e6)
        self.add_record(self.due_s, "frame_assigned", age_us=0, **keys)
        self.add_record(
            saved_s, "frame_saved", is_copy=False, age_us=age_us, payload_bytes=FRAME_BYTES, **keys
        )
        self.add_record(done_s, "frame_released", result="reconstructed", **keys)

    def lose_frame(self, release_s):
        """Every copy of the saved frame is destroyed before a worker has it."""
        self.acquisitions = []
        self.records[-1] = (release_s, self.get_record("frame_released") | {"result": "lost"})

    def drop_frame(self, reason, latency_s=1.7, senders=(), revoked_receivers=(), **fields):
        dropped_s = self.due_s + latency_s
        self._reset(reason, latency_s, dropped_s, revoked_receivers)
        self.add_record(
            dropped_s,
            "frames_dropped",
            first_frame_id=self.frame_id,
            last_frame_id=self.frame_id,
            reason=reason.name.lower(),
            senders=list(senders),
            **{"receiver": None} | fields,
        )

    def withhold_piece(self, sender_index, kind):
        self.pieces[sender_index] = Piece(None, None, None, Outcome.NONE, kind)


class SyntheticRun:
    """Frame i is saved on receiver i % RECEIVER_COUNT."""

    def __init__(self, path, duration_s=20):
        self.path = path
        self.duration_s = duration_s
        self.frames = [Frame(frame_id) for frame_id in range(round(duration_s / PERIOD_S))]
        for frame in self.frames:
            frame.save_frame(frame.frame_id % RECEIVER_COUNT)
        self.faults = []
        self.clock_step_s = 0.0
        self.external_faults = []
        self.registrations = [(-1.0, index) for index in range(RECEIVER_COUNT)]
        self.readout_error_count = 0
        self.sender_keys = self.scenario_suffix = ""  # Further lines of the scenario file.

    def add_fault(self, *arguments, **keys):
        self.faults.append(make_fault(*arguments, **keys))

    def list_frames(self, start_s, end_s):
        return self.frames[round(start_s / PERIOD_S) : round(end_s / PERIOD_S)]

    def _format_scenario(self):
        return (
            f"seed = 1\nduration_s = {self.duration_s}\nframe_period_ms = {PERIOD_S * 1000}\n"
            f"[[sender_group]]\ncount = {SENDER_COUNT}\npiece_bytes = 1000\n{self.sender_keys}\n"
            f"[[receiver_group]]\ncount = {RECEIVER_COUNT}\nslot_count = {SLOT_COUNT}\n"
            f"processing_time_s = {PROCESSING_TIME_S}\n{self.scenario_suffix}\n"
        )

    def format_ledger(self):
        run = {"type": "run_changed", "run_id": 1, "first_frame_id": 0}
        entries = [
            (time_s, {"type": "receiver_registered", "receiver": f"receiver-{index}"})
            for time_s, index in self.registrations
        ]
        entries += [entry for frame in self.frames for entry in frame.records]
        entries.append((-0.5, run | {"state": "running", "end_frame_id": None}))
        entries.append(
            (self.duration_s, run | {"state": "stopped", "end_frame_id": len(self.frames)})
        )
        counters = {}
        lines = []
        for index, (time_s, record) in enumerate(sorted(entries, key=lambda entry: entry[0])):
            defaults = {"index": index, "unix_time_us": round((START_UNIX_S + time_s) * 1e6)}
            if record["type"] == "receiver_registered":
                counters[record["receiver"]] = {"incarnation": index + 1, "number": 0}
                defaults |= {"slot_count": SLOT_COUNT, "capacity_hz": 1 / PROCESSING_TIME_S}
                defaults |= counters[record["receiver"]]
            elif record["type"] == "frame_assigned":
                counter = counters[record["receiver"]]
                counter["number"] += record.get("number") != 0
                defaults |= counter | {"credit_limit": counter["number"]}
            lines.append(json.dumps(defaults | record) + "\n")
        return "".join(lines)

    def _pack_readout(self, index, clock_offset_s):
        pieces = [frame.pieces[index] for frame in self.frames]
        columns = [
            ([frame.due_s for frame in self.frames], 0),
            ([piece.publish_s for piece in pieces], 0),
            ([piece.outcome_s for piece in pieces], clock_offset_s),
            ([piece.release_s for piece in pieces], clock_offset_s),
        ]
        header = (b"TFBRDOUT", 2, index, len(pieces), 1000, 1, self.readout_error_count)
        content = struct.pack("<8sIIQQQQ16x", *header)
        for times_s, offset_s in columns:
            ticks = [NEVER if time is None else round((time + offset_s) * 1e6) for time in times_s]
            content += array("I", ticks).tobytes()
        content += bytes(piece.kind for piece in pieces)
        return content + bytes(piece.outcome for piece in pieces) + b"\xff" * len(pieces)

    def _pack_reconstruction(self, index, clock_offset_s):
        content = struct.pack("<8sII", b"TFBRECON", 2, index)
        for frame in self.frames:
            for entry in frame.acquisitions:
                for kind, time_s in ((1, entry.acquire_s), (2, entry.acquire_s), (3, entry.done_s)):
                    if entry.receiver_index == index and time_s is not None:
                        content += struct.pack(
                            "<qQQQIIIBBxxQQ",
                            *(round((time_s + clock_offset_s) * 1e9), 1, frame.frame_id),
                            *(FRAME_BYTES, entry.piece_count, entry.invalid_piece_count, 1),
                            *(kind, entry.is_possible_redelivery, *entry.extent),
                        )
        return content

    def write_host(self, host_index=0, host_count=1, clock_offset_s=0.0):
        """Node i is on host i % host_count, whose time 0 is clock_offset_s early."""
        directory = OutputDirectory(self.path / f"host-{host_index}")
        directory.record_directory.mkdir(parents=True, exist_ok=True)
        directory.scenario_file.write_text(self._format_scenario())
        if host_index == 0:
            directory.ledger_file.write_text(self.format_ledger())
        manifest = Manifest(
            host_index, host_count, faults=self.faults, start_unix_ns=START_UNIX_S * 10**9
        )
        manifest.max_clock_step_s = self.clock_step_s
        manifest.cleanup_s = self.duration_s + 2.0
        for role, count, pack_record in (
            (Role.READOUT, SENDER_COUNT, self._pack_readout),
            (Role.RECONSTRUCTION, RECEIVER_COUNT, self._pack_reconstruction),
        ):
            for index in range(host_index, count, host_count):
                manifest.processes.append(ProcessId(role, index))
                record_file = directory.get_record_file(manifest.processes[-1])
                record_file.write_bytes(pack_record(index, clock_offset_s))
        directory.save_manifest(manifest)
        return directory

    def write_compact_hosts(self, clock_offsets_s):
        directories = [
            self.write_host(host_index, len(clock_offsets_s), offset_s)
            for host_index, offset_s in enumerate(clock_offsets_s)
        ]
        for directory in directories:
            compact_records(directory.path)
        return directories

    def check_promises(self, directories=None):
        paths = [directory.path for directory in directories or [self.write_host()]]
        exit_status = check_run(paths, self.external_faults)
        report = json.loads((paths[0] / "report.json").read_text())
        assert exit_status == (0 if report["passed"] else 1)
        return report


def get_failures(report):
    """Returns the nonzero counts of violations, avoidable drops and errors."""
    counts = report["violations"] | {
        "avoidable": report["avoidable_drop_count"],
        "errors": len(report["errors"]),
    }
    failures = {name: count for name, count in counts.items() if count}
    assert report["passed"] == (not failures)
    return failures
