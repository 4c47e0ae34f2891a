"""Builds the report of one production run from a ledger export, in a single pass."""

import json
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime

from tfb_cluster.errors import InputError
from tfb_cluster.report.content import Content, Marker, Table, get_bin
from tfb_cluster.report.run_receivers import Record, RunReceivers

_FRAME_RECORD_TYPES = frozenset(
    {
        "frame_assigned",
        "attempt_revoked",
        "frame_saved",
        "frames_dropped",
        "frame_released",
        "frame_records_lost",
        "frames_inherited",
    }
)
MARKER_MERGE_S = 1.0  # Events of one kind that are closer than this share a marker.
MAX_LISTED_SENDER_COUNT = 5


@dataclass
class _Receiver:
    """A value is None if the record that has it is archived."""

    slot_count: int | None = None
    declared_capacity_hz: float | None = None
    capacity_hz: float = 0
    has_left: bool = False  # Of a job.

    def read_record(self, record: Record) -> None:
        self.has_left = record.get("has_left", False)
        if record["type"] == "receiver_changed":
            self.capacity_hz = record["capacity_hz"]
            return
        # A restart keeps the value of `tfb capacity`, unless the cluster file has another one.
        if self.declared_capacity_hz != record["capacity_hz"]:
            self.capacity_hz = self.declared_capacity_hz = record["capacity_hz"]
        self.slot_count = record["slot_count"]


def _count_frames(record: Record, first_id: int = 0, end_id: int | None = None) -> int:
    """Counts the ids of the record's range from `first_id` up to, but not including, `end_id`."""
    range_end_id: int = record["last_frame_id"] + 1
    range_first_id: int = record["first_frame_id"]
    end_id = range_end_id if end_id is None else min(end_id, range_end_id)
    return max(0, end_id - max(first_id, range_first_id))


def _needs_sender_list(run: Record) -> bool:
    return run.get("run_uid") is not None and not run.get("is_restored", False)


class _ReleaseLog:
    """The releases of the frames that a later run may inherit: those beyond their run's end."""

    def __init__(self) -> None:
        self._frame_ids: defaultdict[int, defaultdict[str, array[int]]] = defaultdict(
            lambda: defaultdict(lambda: array("Q"))
        )
        self._previous_run_ids: dict[int, int] = {}
        self._loss_records: defaultdict[int, list[Record]] = defaultdict(list)

    def read_record(self, record: Record) -> None:
        if record["type"] == "frame_released":
            self._frame_ids[record["run_id"]][record["result"]].append(record["frame_id"])
        elif record["type"] == "frame_records_lost":
            self._loss_records[record["run_id"]].append(record)
        elif record["type"] == "frames_inherited":
            self._previous_run_ids[record["run_id"]] = record["previous_run_id"]
        elif record["type"] == "run_changed" and record["state"] == "stopped":
            by_result = self._frame_ids[record["run_id"]]
            for result, ids in by_result.items():
                by_result[result] = array("Q", (i for i in ids if i >= record["end_frame_id"]))

    def count_inherited_releases(self, run_id: int, frames: range) -> Counter[str]:
        counts: Counter[str] = Counter()
        previous_run_ids = dict(self._previous_run_ids)
        while run_id in previous_run_ids:
            run_id = previous_run_ids.pop(run_id)
            for result, ids in self._frame_ids[run_id].items():
                counts[result] += sum(i in frames for i in ids)
            for record in self._loss_records[run_id]:
                count = _count_frames(record, frames.start, frames.stop)
                counts[record.get("result", "unknown")] += count
        return counts


class _RunReader:
    def __init__(self, run: Record, receivers: dict[str, _Receiver], owners: RunReceivers) -> None:
        # An export of release 0.4.0 or earlier does not say which receivers a run has.
        self._run_receivers = owners if "receiver_selection" in run else None
        self._slot_total_by_bin: dict[int, int] = {}  # After the bin's last change.
        self.run_id = run["run_id"]
        self.is_stopped = False
        self._run = run
        self._content = Content(f"Run {self.run_id}")
        self._slot_counts: dict[str, int | None] = {}  # By receiver.
        self._slot_total = self._max_slot_total = 0  # Jobs come and go.
        # A moved start, unlike the first record of a run, is not followed by the sender list.
        self._sender_list_index = run["index"] + 1 if _needs_sender_list(run) else None
        # The number of saves before the change, the receiver, and its capacity from then on.
        self._capacity_changes: list[tuple[int, str, float]] = []
        self._drops: list[tuple[float, Record]] = []  # With their times.
        # By release result, or "saved". The run's range is known only at its end.
        self._frame_ids: defaultdict[str, array[int]] = defaultdict(lambda: array("Q"))
        self._inherited_records: list[Record] = []  # Of the frames that are no drops.
        self._loss_records: list[Record] = []  # Of the type frame_records_lost.
        self._has_unknown_capacity = False
        self._start_us: int | None = None
        self._time_s = 0.0
        self._saved_counts: Counter[str] = Counter()  # By receiver.
        self._saved_bytes = 0
        self._missing_record_count = 0
        self._occupied_slots: set[tuple[int, str]] = set()  # Of frame and receiver.
        self._owners: dict[int, str] = {}  # By saved frame.
        self._events: list[tuple[float, str, str]] = []  # Time, kind and subject.
        for name, receiver in receivers.items():
            if not receiver.has_left:
                self.record_receiver(name, receiver)

    def record_receiver(self, name: str, receiver: _Receiver) -> None:
        is_own = self._run_receivers is None or self._run_receivers.has_receiver(self.run_id, name)
        if not self.is_stopped and (is_own or name in self._slot_counts):
            is_absent = receiver.has_left or not is_own
            slot_count = 0 if is_absent else receiver.slot_count
            self._slot_total += (slot_count or 0) - (self._slot_counts.get(name) or 0)
            self._max_slot_total = max(self._max_slot_total, self._slot_total)
            self._slot_counts[name] = slot_count
            self._slot_total_by_bin[get_bin(self._time_s)] = self._slot_total
            capacity_hz = 0 if is_absent else receiver.capacity_hz
            self._capacity_changes.append((self._saved_counts.total(), name, capacity_hz))

    def read_record(self, record: Record) -> None:
        if record["type"] == "records_missing":
            self._missing_record_count += record["count"]
            return
        if record["type"] == "senders_listed" and record["index"] == self._sender_list_index:
            self._sender_list_index = None
        if self._start_us is None:
            self._start_us = record["unix_time_us"]
        # The leader's wall clock can step back; the report's time does not.
        self._time_s = max(self._time_s, (record["unix_time_us"] - self._start_us) / 1e6)
        if record["type"] in _FRAME_RECORD_TYPES:
            if record["run_id"] == self.run_id:
                self._read_frame_record(record)
        elif not self.is_stopped:
            self._read_event(record)
        elif record["type"] == "run_changed" and record["run_id"] == self.run_id:
            self._run = record  # A provisional end has moved up.

    def _set_slot(self, slot: tuple[int, str], is_occupied: bool) -> None:
        change = int(is_occupied) - int(slot in self._occupied_slots)
        self._content.slot_change_by_bin[get_bin(self._time_s)] += change
        if is_occupied:
            self._occupied_slots.add(slot)
        else:
            self._occupied_slots.discard(slot)

    def _set_owner(self, frame_id: int, receiver: str) -> None:
        if frame_id in self._owners:
            self._set_slot((frame_id, self._owners[frame_id]), False)
        self._owners[frame_id] = receiver
        self._set_slot((frame_id, receiver), True)

    def _read_frame_record(self, record: Record) -> None:
        if record["type"] == "frames_dropped":
            self._drops.append((self._time_s, record))
            self._content.duration_s = self._time_s
            return
        if record["type"] == "frames_inherited":
            if record["outcome"] in ("saved", "unknown"):
                self._inherited_records.append(record)
            else:
                drop = {"reason": record["outcome"], "senders": [], "receiver": None}
                self._drops.append((self._time_s, record | drop))
            return
        if record["type"] == "frame_records_lost":
            self._loss_records.append(record)
            return
        slot = (record["frame_id"], record["receiver"])
        if record["type"] == "frame_saved":
            self._set_owner(*slot)
        if record["type"] == "frame_assigned":
            self._set_slot(slot, True)
        elif record["type"] == "attempt_revoked":
            self._set_slot(slot, self._owners.get(slot[0]) == slot[1])
        elif record["type"] == "frame_released":
            self._frame_ids[record["result"]].append(record["frame_id"])
            self._set_slot((slot[0], self._owners.pop(slot[0], slot[1])), False)
        elif not record["is_copy"]:
            self._saved_counts[record["receiver"]] += 1
            self._frame_ids["saved"].append(record["frame_id"])
            self._has_unknown_capacity |= record["receiver"] not in self._slot_counts
            self._saved_bytes += record["payload_bytes"]
            self._content.add_latency(self._time_s, record["age_us"] / 1000)
            self._content.duration_s = self._time_s

    def _read_event(self, record: Record) -> None:
        match record["type"]:
            case "leader_elected":
                self._events.append((self._time_s, "leader elected", record["replica"]))
            case "operator_command":
                self._events.append((self._time_s, "command", record["description"]))
            case "condition_observed" if record["condition"] != "recovered":
                self._events.append((self._time_s, record["condition"], record["node"]))
            case "run_changed" if record["run_id"] == self.run_id:
                self._run = record
                self.is_stopped = record["state"] == "stopped"

    def _list_markers(self) -> list[Marker]:
        groups: list[list[tuple[float, str, str]]] = []
        open_groups: dict[str, list[tuple[float, str, str]]] = {}
        for event in self._events:
            group = open_groups.get(event[1])
            if group is None or event[0] - group[-1][0] > MARKER_MERGE_S:
                group = open_groups[event[1]] = []
                groups.append(group)
            group.append(event)
        return [
            Marker(
                group[0][0],
                group[-1][0],
                f"{group[0][1]}: {group[0][2]}"
                + (f" and {len(group) - 1} more" if group[1:] else ""),
            )
            for group in groups
        ]

    def _get_deviations(self) -> dict[str, float | None]:
        """Shares follow the capacities at each save. One unknown capacity hides all of them."""
        names = sorted(
            {*self._slot_counts, *self._saved_counts}, key=lambda name: (len(name), name)
        )
        if self._has_unknown_capacity:
            return dict.fromkeys(names)
        changes = [change for change in self._capacity_changes if change[1] in self._saved_counts]
        capacities_hz: dict[str, float] = {}
        shares = dict.fromkeys(self._saved_counts, 0.0)
        previous_count = 0
        for saved_count, name, capacity_hz in [*changes, (self._saved_counts.total(), "", 0)]:
            if saved_count > previous_count and any(capacities_hz.values()):
                load = (saved_count - previous_count) / sum(capacities_hz.values())
                for receiver_name, receiver_capacity_hz in capacities_hz.items():
                    shares[receiver_name] += load * receiver_capacity_hz
            previous_count = saved_count
            if name:
                capacities_hz[name] = capacity_hz
        return {
            name: self._saved_counts[name] / shares[name] - 1 if shares.get(name) else None
            for name in names
        }

    def _count_drops(self) -> Counter[tuple[str, str]]:
        """By reason and nodes. As in `tfb run report`, ids outside the run do not count."""
        counts: Counter[tuple[str, str]] = Counter()
        for time_s, record in self._drops:
            count = _count_frames(record, self._run["first_frame_id"], self._run["end_frame_id"])
            senders = record["senders"][:MAX_LISTED_SENDER_COUNT]
            if omitted_count := len(record["senders"]) - len(senders):
                senders.append(f"{omitted_count} more senders")
            nodes = ", ".join(filter(None, [*senders, record["receiver"]]))
            counts[record["reason"], nodes] += count
            self._content.drop_count_by_bin[get_bin(time_s)] += count
        return +counts

    def _describe_slots(self, content: Content) -> None:
        content.occupancy_caption = "Unknown: the receivers' slot counts are in an archive."
        if not self._has_unknown_capacity and None not in self._slot_counts.values():
            content.slot_count = self._max_slot_total
            content.occupancy_caption = f"Share of the {content.slot_count:,} slots."
            if self._run_receivers is not None and len(set(self._slot_total_by_bin.values())) > 1:
                content.slot_count_by_bin = self._slot_total_by_bin
                content.occupancy_caption = (
                    f"Share of the run's slots at each time, at most {content.slot_count:,}."
                )

    def build_content(self, releases: _ReleaseLog) -> Content:
        content = self._content
        end_id = self._run["end_frame_id"]
        frame_range = range(self._run["first_frame_id"], 2**64 if end_id is None else end_id)
        release_counts = Counter(
            {
                state: sum(frame_id in frame_range for frame_id in frame_ids)
                for state, frame_ids in self._frame_ids.items()
            }
        )
        saved_count = release_counts.pop("saved", 0)
        unknown_outcome_count = 0
        for record in self._loss_records:
            count = _count_frames(record, frame_range.start, end_id)
            release_counts[record.get("result", "unknown")] += count
            if record["outcome"] == "saved":
                saved_count += count
            else:
                unknown_outcome_count += count
        for record in self._inherited_records:
            first_id = max(record["first_frame_id"], frame_range.start)
            frames = range(first_id, min(record["last_frame_id"] + 1, frame_range.stop))
            if record["outcome"] == "saved":
                saved_count += len(frames)
                release_counts += releases.count_inherited_releases(self.run_id, frames)
            else:
                unknown_outcome_count += len(frames)
                release_counts["unknown"] += len(frames)
        drop_counts = self._count_drops()
        start = datetime.fromtimestamp((self._start_us or 0) / 1e6, UTC)
        counts = {
            "Saved": saved_count,
            "Reconstructed": release_counts["reconstructed"],
            "Pending": saved_count + unknown_outcome_count - release_counts.total(),
            "Failed": release_counts["failed"],
            "Lost": release_counts["lost"],
            "Dropped": drop_counts.total(),
        }
        if release_counts["unknown"]:
            counts["Unknown"] = release_counts["unknown"]
        if self._missing_record_count:
            counts["Missing ledger records"] = self._missing_record_count
        content.figures = {
            "Start (UTC)": f"{start:%Y-%m-%d %H:%M:%S}",
            **{name: f"{count:,}" for name, count in counts.items()},
            "Saved payload": f"{self._saved_bytes / 1e9:,.2f} GB",
        }
        content.warnings = [
            f"{counts[name]:,} {name.lower()}"
            for name in ("Failed", "Lost", "Unknown", "Missing ledger records")
            if counts.get(name)
        ]
        if saved_count == 0:
            content.warnings.append("no frames")
        if self._sender_list_index is not None:
            content.warnings.append("the export lacks the run's start")
        if not self.is_stopped:
            content.warnings.append("the export lacks the run's end")
        content.markers = self._list_markers()
        content.latency_caption = "From a frame's first piece to its save, at the leader."
        self._describe_slots(content)
        content.balance_caption = (
            "Saved frames against the capacity-weighted share, over the whole run and regardless "
            "of health. Grey: saved no frame."
        )
        if self._has_unknown_capacity:
            content.balance_caption = "Unknown: the receivers' capacities are in an archive."
        content.deviation_by_receiver = self._get_deviations()
        drop_rows: list[list[object]] = [[*key, count] for key, count in drop_counts.most_common()]
        content.tables = [Table("Drops", ["Reason", "Responsible nodes", "Frames"], drop_rows)]
        return content


def build_ledger_content(lines: Iterable[str], run_id: int | None) -> Content:
    """Reports the run `run_id`, or the last one. Raises InputError."""
    receivers: dict[str, _Receiver] = {}
    reader: _RunReader | None = None
    releases = _ReleaseLog()
    owners = RunReceivers()
    started_run_ids: set[int] = set()
    for line_number, line in enumerate(lines, 1):
        if not line.strip():
            continue
        try:
            record = json.loads(line)
            releases.read_record(record)
            changed_names = owners.read_record(record)
            if record["type"] in ("receiver_registered", "receiver_changed"):
                receivers.setdefault(record["receiver"], _Receiver()).read_record(record)
                changed_names = [record["receiver"]]
            # A run stops after the start of the one that continues it, and an open start moves
            # after the start of a concurrent run.
            is_running = record["type"] == "run_changed" and record["state"] == "running"
            if is_running and record["run_id"] not in started_run_ids:
                started_run_ids.add(record["run_id"])
                if run_id in (None, record["run_id"]):
                    reader = _RunReader(record, receivers, owners)
            if reader is not None:
                reader.read_record(record)
                for name in filter(receivers.__contains__, changed_names):
                    reader.record_receiver(name, receivers[name])
        except (ValueError, KeyError, TypeError) as error:
            raise InputError(f"line {line_number} is no ledger record: {error!r}") from error
    if reader is None:
        raise InputError("the ledger has no run" + ("" if run_id is None else f" with {run_id=}"))
    return reader.build_content(releases)
