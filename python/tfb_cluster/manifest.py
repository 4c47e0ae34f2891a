"""The output directory of a run, and its manifest: what the launcher did and observed.

    scenario.toml   the scenario that ran
    cluster.toml    the generated cluster file
    manifest.json   a Manifest
    records/        the emulators' records; see get_record_file
    logs/           the standard error of the processes, one file per role
    ledger.jsonl    the ledger export
    status.json, events.json, diagnose.json, run_report_<run id>.json   operator command output
    summary.zip     replaces records/ at the end
    report.json, report.html   written by the checker

Each [[run]] has its own summary_<run id>.zip and report_<run id>.html.

A run on several hosts has one such directory per host, with that host's processes only. The
ledger and the operator command output are then in at least one of them.

Every time in a manifest is in seconds since time 0 (the first frame) on that host's own clock.
"""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path

from tfb_cluster.errors import InputError
from tfb_cluster.json_decoding import decode_json
from tfb_cluster.scenario import Action, Event, ProcessId, Scenario
from tfb_cluster.scenario_parser import load_scenario

MANIFEST_FORMAT = "tfb-cluster-manifest"
MANIFEST_VERSION = 1


@dataclass(frozen=True)
class RunPlan:
    """Frame `first_frame_id + i` of the run is due at `start_s + i * frame_period`."""

    run_id: int
    first_frame_id: int
    frame_count: int
    start_s: float


@dataclass
class Fault:
    """One event as it was applied. An event whose trigger was never reached has no targets."""

    event: Event  # The action and its own keys. Its target and peer are empty: see below.
    targets: list[ProcessId]  # For wipe and rollback, the nodes: their clients are hit as well.
    peers: list[ProcessId]
    start_s: float  # With a trigger, when it was reached.
    # When the undo was complete (processes started or resumed, rules removed); None if it lasted
    # until Manifest.cleanup_s. It equals start_s for an action without an extent.
    end_s: float | None = None


@dataclass(frozen=True)
class ProcessExit:
    process: ProcessId
    time_s: float
    exit_code: int  # The negated signal number if a signal ended the process.
    is_expected: bool  # An event or the final shutdown caused it. Any other exit fails the run.


@dataclass
class ResourceSample:
    """Cumulative CPU time and current memory. The keys are roles."""

    time_s: float
    machine_cpu_s: float  # Busy time of all cores, from /proc/stat.
    cpu_s: dict[str, float]  # Sum over the role's processes, those that exited included.
    scheduler_cpu_s: dict[str, float]  # By replica name.
    launcher_cpu_s: float
    max_private_bytes: dict[str, int]  # Anonymous resident memory of the role's largest process.
    max_descriptor_count: dict[str, int] = field(default_factory=dict)  # Of a few per role.
    tcp_segment_count: int = 0  # Sent in the network namespace, retransmissions included.


@dataclass(frozen=True)
class LinkCounters:
    """The packets of one emulated ingress link, from time 0 to the end of the load."""

    receiver_index: int  # The first one behind the link.
    sent_packet_count: int
    dropped_packet_count: int


@dataclass
class Manifest:
    host_index: int = 0
    host_count: int = 1
    has_dedicated_schedulers: bool = False  # This and the next are the options of `host`.
    sender_host_count: int = 0
    processes: list[ProcessId] = field(default_factory=list)  # Those of this host.
    core_count: int = 0
    start_monotonic_ns: int = 0  # CLOCK_MONOTONIC at time 0.
    start_unix_ns: int = 0  # CLOCK_REALTIME at time 0.
    max_clock_step_s: float = 0.0  # The largest later difference between those two clocks.
    startup_s: float = 0.0  # From the launch to time 0.
    # After the load, the launcher undoes all faults that are still in force and speeds up
    # reconstruction, so that every saved frame can be delivered. None if it never got that far.
    cleanup_s: float | None = None
    restart_times_s: list[float] = field(default_factory=list)  # After failures of this host.
    faults: list[Fault] = field(default_factory=list)
    exits: list[ProcessExit] = field(default_factory=list)
    # The first sample is at time 0, the last at the end of the load.
    samples: list[ResourceSample] = field(default_factory=list)
    links: list[LinkCounters] = field(default_factory=list)
    # Failures that the launcher observed, such as an unexpected exit or a refused operator
    # command. Each fails the run.
    errors: list[str] = field(default_factory=list)
    format: str = MANIFEST_FORMAT
    version: int = MANIFEST_VERSION


def plan_runs(scenario: Scenario) -> list[RunPlan]:
    """Returns the runs that the generator offers: each [[run]], or else one, and another after
    each restart_run.
    """
    if scenario.runs:
        frame_count = scenario.count_frames(scenario.duration_s)
        return [
            RunPlan(run.run_id, scenario.first_frame_id, frame_count, 0) for run in scenario.runs
        ]
    restarts = sorted(
        (event.at_s, event.end_s) for event in scenario.events if event.action == Action.RESTART_RUN
    )
    start_times = [0.0, *(end_s for _, end_s in restarts)]
    stop_times = [*(at_s for at_s, _ in restarts), scenario.duration_s]
    return [
        RunPlan(
            1 + index, scenario.first_frame_id, scenario.count_frames(stop_s - start_s), start_s
        )
        for index, (start_s, stop_s) in enumerate(zip(start_times, stop_times, strict=True))
        if start_s < stop_s
    ]


class OutputDirectory:
    """The paths in the output directory of one host."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.scenario_file = path / "scenario.toml"
        self.cluster_file = path / "cluster.toml"
        self.manifest_file = path / "manifest.json"
        self.record_directory = path / "records"
        self.log_directory = path / "logs"
        self.ledger_file = path / "ledger.jsonl"
        self.compressed_ledger_file = path / "ledger.jsonl.gz"  # Written by `host` instead.
        self.status_file = path / "status.json"
        self.drop_sample_file = path / "drop_samples.jsonl"
        self.events_file = path / "events.json"
        self.diagnose_file = path / "diagnose.json"

    def get_run_report_file(self, run_id: int) -> Path:
        return self.path / f"run_report_{run_id}.json"

    def get_fault_diagnosis_file(self, fault_index: int) -> Path:
        """Holds `tfb diagnose` as of the end of that entry of Manifest.faults."""
        return self.path / f"diagnose_{fault_index}.json"

    def get_record_file(self, client: ProcessId) -> Path:
        """A restarted emulator continues its record."""
        return self.record_directory / f"{client.name}.record"

    def load_scenario(self) -> Scenario:
        return load_scenario(self.scenario_file)

    def load_manifest(self) -> Manifest:
        try:
            document = json.loads(self.manifest_file.read_text())
            found = (document["format"], document["version"])
            if found != (MANIFEST_FORMAT, MANIFEST_VERSION):
                raise ValueError(f"format is {found}: expected {MANIFEST_FORMAT, MANIFEST_VERSION}")
            manifest: Manifest = decode_json(Manifest, document)
        except (OSError, ValueError, KeyError, TypeError) as error:
            raise InputError(f"{self.manifest_file}: {error}") from error
        return manifest

    def save_manifest(self, manifest: Manifest) -> None:
        temporary_file = self.manifest_file.with_suffix(".new")
        temporary_file.write_text(json.dumps(asdict(manifest), separators=(",", ":")))
        temporary_file.replace(self.manifest_file)
