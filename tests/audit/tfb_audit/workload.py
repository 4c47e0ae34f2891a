"""Gives the audit's clients to the launcher, and collects one host's record after the run."""

import hashlib
import json
import os
import subprocess
from dataclasses import asdict, dataclass

from tfb_cluster.launch.layout import Layout
from tfb_cluster.manifest import Fault, Manifest
from tfb_cluster.scenario import NODE_ROLES, Action, ProcessId, Role, SenderGroup

from .clock_steps import ClockMonitor
from .host_record import compact_ledger, reduce_readouts
from .plan import POISON_FRAME_ID, SLOT_COUNT, Plan, get_worker_count
from .recording import hash_recorded_frame

CLIENT_PARAMETERS = (
    *("seed", "sender_count", "piece_scale", "is_lossy", "period_us", "ring_duration_s"),
    *("tick_count", "run_tick_count", "run_frame_count", "slot_bytes", "poison_period"),
)
PERMANENT_KINDS = {"wipe": "retire", "pause_clients": "hang"}


@dataclass(frozen=True)
class AuditWorkload:
    plan: Plan
    clock: ClockMonitor

    def compute_slot_bytes(self) -> int:
        return self.plan.slot_bytes

    def compute_sender_buffer_bytes(self, group: SenderGroup) -> int:
        plan = self.plan
        held_piece_count = plan.receiver_count * SLOT_COUNT + 10**7 // plan.period_us
        held_bytes = held_piece_count * (2048 + 40000 // plan.sender_count) * plan.piece_scale
        ring_bytes = group.piece_bytes * plan.ring_duration_s * 10**6 // plan.period_us
        return (ring_bytes or held_bytes) + 4 * plan.slot_bytes  # For oversized pieces.

    def prepare_clients(self, layout: Layout) -> None:
        self.clock.start_sampling()
        os.environ.update(
            {name.upper(): f"{getattr(self.plan, name):d}" for name in CLIENT_PARAMETERS}
        )
        os.environ.update(START_FILE=str(layout.start_file), POISON_FRAME_ID=str(POISON_FRAME_ID))

    def build_client_arguments(self, layout: Layout, client: ProcessId) -> list[object]:
        paths = (layout.get_data_directory(client), layout.output.get_record_file(client))
        if client.role == Role.READOUT:
            return [layout.program_directory / "tfb-audit-readout", *paths, client.index]
        worker_count = get_worker_count(client.index)
        processing_us = int(1e6 * worker_count / self.plan.get_capacity_hz(client.index))
        return [layout.program_directory / "tfb-audit-worker", *paths, processing_us, worker_count]

    def get_shutdown_delay_s(self) -> float:
        return 4  # Every replica completes its ledger, and the last duplicate processes exit.


def describe_fault(fault: Fault, manifest: Manifest) -> list[dict]:
    """Returns one entry for each node that the fault hit."""
    event, targets = fault.event, fault.targets
    if not targets or event.action in (Action.LIMIT_LINK, Action.LIMIT_PACKET_RATE):
        return []
    kind = event.action.value + ("" if targets[0].role in NODE_ROLES else "_clients")
    if event.one_way:  # One side has all nodes.
        kind, targets = "isolate", min(targets, fault.peers, key=len)
    if event.duration_s is None:
        kind = PERMANENT_KINDS.get(kind, kind)
    end_s = manifest.cleanup_s if fault.end_s is None else fault.end_s
    times = {"start_s": round(fault.start_s, 3), "end_s": round(end_s, 3)}
    if event.action == Action.ROLLBACK:  # The copy of the disk began no earlier.
        times["copy_s"] = round(event.at_s - event.copy_age_s, 3)
    return [{"node": target.get_node().name, "kind": kind, **times} for target in targets]


def export_ledger(layout: Layout, replica: ProcessId) -> dict:
    command = [layout.program_directory / "tfb", "ledger", "export"]
    command += ["--data-directory", layout.get_data_directory(replica)]
    command += ["--config", layout.cluster_file]
    return compact_ledger(subprocess.check_output(command, text=True))


def collect_record(workload: AuditWorkload, layout: Layout, manifest: Manifest) -> dict:
    plan = workload.plan
    processes = {role: [p for p in manifest.processes if p.role == role] for role in Role}
    ledgers = {
        replica.name: export_ledger(layout, replica) for replica in processes[Role.SCHEDULER]
    }
    digests = {}
    for name, ledger in ledgers.items():
        # The hosts stop at slightly different times, which only the other record types show.
        frame_tables = {kind: table for kind, table in ledger.items() if kind.startswith("frame")}
        digests[name] = hashlib.sha256(json.dumps(frame_tables).encode()).hexdigest()[:16]
    faults = [entry for fault in manifest.faults for entry in describe_fault(fault, manifest)]
    get_record_file = layout.output.get_record_file
    row_paths = {readout.index: get_record_file(readout) for readout in processes[Role.READOUT]}
    return {
        "plan": asdict(plan),
        "manifest": asdict(manifest),
        "clock_periods": workload.clock.periods,
        "faults": faults,
        "ledger": next(iter(ledgers.values()), None),
        "ledger_digests": digests,
        "readouts": reduce_readouts(plan, row_paths, faults),
        "workers": {
            worker.get_node().name: list(
                map(json.loads, get_record_file(worker).read_text().splitlines())
            )
            for worker in processes[Role.RECONSTRUCTION]
        },
        "quarantined": [
            (path.name, hash_recorded_frame(path))
            for path in layout.quarantine_directory.glob("**/*.tfb")
        ],
    }
