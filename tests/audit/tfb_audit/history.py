"""Merges the records of all hosts."""

import itertools
from collections import defaultdict
from dataclasses import dataclass, field

from tfb_cluster.checker.history import merge_faults
from tfb_cluster.checker.outages import Outages
from tfb_cluster.checker.timeline import Timeline
from tfb_cluster.errors import InputError
from tfb_cluster.json_decoding import decode_json
from tfb_cluster.manifest import Manifest

from .clock_steps import convert_unix_time
from .host_record import merge_columns
from .plan import Plan
from .scenario import build_scenario

MAX_CLOCK_SKEW_S = 0.25  # Between hosts. Checks that compare two hosts' times allow this much.


@dataclass
class Delivery:
    receiver: str
    acquire_s: float
    digests: list[int]  # At the acquisition, and before the release.
    piece_count: int
    is_redelivery: bool
    release_s: float | None = None


@dataclass
class Frame:
    """What the readouts, the workers and the ledger recorded about one frame."""

    tick: int
    time_s: float
    pieces: dict[str, int]
    outcomes: list[dict] = field(default_factory=list)
    releases: list[dict] = field(default_factory=list)
    copy_records: list[dict] = field(default_factory=list)  # Assignments and saves of copies.
    backups: list[dict] = field(default_factory=list)
    piece_releases: list[dict] = field(default_factory=list)
    returns: list[dict] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)

    @property
    def outcome(self) -> str | None:
        return self.outcomes[0].get("reason", "saved") if self.outcomes else None

    @property
    def owners(self) -> list[str]:
        records = self.outcomes[:1] + self.copy_records
        return [record["receiver"] for record in records if record["type"] == "frame_saved"]

    def get_time_s(self, column: str) -> float:
        return self.time_s + self.pieces[column] / 1000


def convert_ledger_time(host_record: dict, unix_s: float) -> float:
    manifest = host_record["manifest"]
    if manifest["host_count"] > 1:  # The leader's clock is not this host's.
        return unix_s - manifest["start_unix_ns"] / 1e9
    monotonic_s = convert_unix_time(host_record["clock_periods"], unix_s)
    return monotonic_s - manifest["start_monotonic_ns"] / 1e9


def expand_ledger(host_record: dict) -> list[dict]:
    ledger = []
    for kind, table in host_record["ledger"].items():
        columns = dict(table)
        for name in {"index", "unix_time_ms", "frame_id"} & columns.keys():
            columns[name] = itertools.accumulate(columns[name])
        for values in zip(*columns.values(), strict=True):
            record = dict(zip(columns, values, strict=True), type=kind)
            unix_s = record.pop("unix_time_ms") / 1000
            record["time_s"] = round(convert_ledger_time(host_record, unix_s), 3)
            ledger.append(record)
    return sorted(ledger, key=lambda record: record["index"])


class History:
    def __init__(self, records: list[dict]) -> None:
        self.plan = plan = Plan(**records[0]["plan"])
        manifests = [decode_json(Manifest, record["manifest"]) for record in records]
        host_indices = sorted(manifest.host_index for manifest in manifests)
        if host_indices != list(range(plan.host_count)):
            raise InputError(f"expected {plan.host_count} hosts, found the indices {host_indices}")
        self.skew_s = MAX_CLOCK_SKEW_S if plan.host_count > 1 else 0.002
        self.errors = [error for manifest in manifests for error in manifest.errors]
        self.faults = [fault for record in records for fault in record["faults"]]
        self.exits = [entry for manifest in manifests for entry in manifest.exits]
        scenario = build_scenario(plan)
        self.outages = Outages(scenario, Timeline(scenario, merge_faults(manifests, self.skew_s)))
        self.ledger_digests = {
            name: digest for record in records for name, digest in record["ledger_digests"].items()
        }
        self.quarantined: dict[str, set[int]] = defaultdict(set)  # Digests, by file name.
        for record in records:
            for name, digest in record["quarantined"]:
                self.quarantined[name].add(digest)
        self.ledger = expand_ledger(next(record for record in records if record["ledger"]))
        columns = merge_columns([record["readouts"] for record in records if record["readouts"]])
        self.frames: dict[tuple[int, int], Frame] = {}
        for key in itertools.product(range(1, plan.run_count + 1), range(plan.run_frame_count)):
            tick = plan.get_tick(*key)
            pieces = {name: column[tick] for name, column in columns.items()}
            self.frames[key] = Frame(tick, plan.get_time_s(tick), pieces)
        self.foreign_frames: list[tuple[int, int]] = []  # Built, but never part of the workload.
        self.run_start_times_s: dict[int, float] = {}
        self.add_ledger_records()
        for record in records:
            for receiver, events in record["workers"].items():
                self.add_worker_events(receiver, events)
        self.faults_by_node = defaultdict(list)
        for fault in self.faults:
            self.faults_by_node[fault["node"]].append(fault)

    def add_ledger_records(self) -> None:
        for record in self.ledger:
            if record["type"] == "frames_dropped":
                end_frame_id = min(record["last_frame_id"] + 1, self.plan.run_frame_count)
                for frame_id in range(record["first_frame_id"], end_frame_id):
                    self.frames[record["run_id"], frame_id].outcomes.append(record)
            elif record["type"] == "backup_saved":
                self.frames[record["run_id"], record["frame_id"]].backups.append(record)
            elif record["type"] == "pieces_released":
                self.frames[record["run_id"], record["frame_id"]].piece_releases.append(record)
            elif record["type"] == "run_changed":
                self.run_start_times_s.setdefault(record["run_id"], record["time_s"])
            elif record["type"] == "frame_returned":
                self.frames[record["run_id"], record["frame_id"]].returns.append(record)
            elif record.get("is_saved") or record.get("is_copy"):
                self.frames[record["run_id"], record["frame_id"]].copy_records.append(record)
            elif record["type"] in ("frame_saved", "frame_released"):
                key = (record["run_id"], record["frame_id"])
                if key not in self.frames:
                    self.foreign_frames.append(key)
                elif record["type"] == "frame_released":
                    self.frames[key].releases.append(record)
                else:
                    self.frames[key].outcomes.append(record)

    def add_worker_events(self, receiver: str, events: list[list]) -> None:
        held = {}
        for kind, time_ms, worker, run_id, frame_id, digest, piece_count, is_redelivery in events:
            if (run_id, frame_id) not in self.frames:
                self.foreign_frames.append((run_id, frame_id))
            elif kind == "acquire":
                delivery = Delivery(receiver, time_ms / 1000, [digest], piece_count, is_redelivery)
                self.frames[run_id, frame_id].deliveries.append(delivery)
                held[worker] = delivery
            else:
                held[worker].digests.append(digest)
                held[worker].release_s = time_ms / 1000

    def list_election_times_s(self) -> list[float]:
        return [record["time_s"] for record in self.ledger if record["type"] == "leader_elected"]

    def find_faults(self, node: str, start_s: float, end_s: float) -> list[dict]:
        """Returns the node's faults that overlap the interval. A retirement never ends."""
        return [
            fault
            for fault in self.faults_by_node[node]
            if fault["start_s"] <= end_s + self.skew_s
            and (fault["end_s"] >= start_s - self.skew_s or fault["kind"] == "retire")
        ]
