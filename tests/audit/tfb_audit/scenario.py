"""Translates the plan and its faults into a scenario for the launcher of tfb_cluster."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import replace

from tfb_cluster.scenario import (
    CLIENT_ROLE_BY_NODE_ROLE,
    NODE_ROLES,
    Action,
    Event,
    RangeTarget,
    ReceiverGroup,
    ReplicaTarget,
    Role,
    Scenario,
    SenderGroup,
)

from .compound_faults import CompoundFaultGenerator
from .faults import Fault, FaultGenerator
from .permanent_faults import PermanentFaultGenerator
from .plan import SLOT_COUNT, Plan
from .restore_faults import RestoreFaultGenerator

SENDERS_PER_HOST = 6
CRASH_LOOP_UPTIMES_S = (0.005, 0.02, 0.05, 0.1)
STUTTER_PAUSES_S = (0.09, 0.02, 0.25, 0.035, 0.15)
STUTTER_GAP_S = 0.04
STEP_S = 0.001  # Orders two events of one fault.


def select_processes(role: Role, indices) -> tuple[RangeTarget, ...]:
    return tuple(RangeTarget(role, range(index, index + 1)) for index in indices)


def select_targets(plan: Plan, fault: Fault) -> tuple:
    role = Role(fault.role)
    if role == Role.SCHEDULER and len(fault.indices) < plan.scheduler_count:
        return tuple(
            ReplicaTarget.FOLLOWER if offset else ReplicaTarget.LEADER for offset in fault.indices
        )
    if fault.kind.endswith("_clients"):
        role = CLIENT_ROLE_BY_NODE_ROLE[role]
    return select_processes(role, fault.indices)


def build_packet_event(plan: Plan, fault: Fault, event: Event) -> Event:
    if fault.kind == "lose_packets":
        return replace(event, action=Action.LOSS, loss_percent=3)
    event = replace(event, action=Action.PARTITION)
    if fault.kind == "cut_paths":  # A receiver loses one sender; a replica, every other one.
        step = 2 if fault.role == "scheduler" else plan.sender_count
        senders = range(fault.indices[0] % step, plan.sender_count, step)
        return replace(event, peer=select_processes(Role.SENDER, senders))
    all_nodes = tuple(RangeTarget(role, range(plan.get_node_count(role))) for role in NODE_ROLES)
    if fault.kind == "block_output":
        return replace(event, peer=all_nodes, one_way=True)
    return replace(event, target=all_nodes, peer=event.target, one_way=True)


def list_steps(fault: Fault) -> Iterator[tuple[Action, float, float]]:
    """Yields the action, start and duration of each event of a fault that signals processes."""
    start_s, end_s = fault.start_s, fault.start_s + fault.duration_s
    if fault.kind == "stutter":
        for pause_s in itertools.cycle(STUTTER_PAUSES_S):
            yield Action.PAUSE, start_s, min(pause_s, end_s - start_s)
            if (start_s := start_s + pause_s + STUTTER_GAP_S) >= end_s:
                return
    elif fault.kind == "crash_loop":  # Kills the nodes again at several points of their recovery.
        for uptime_s in CRASH_LOOP_UPTIMES_S:
            yield Action.KILL, start_s, 0
            start_s += uptime_s
        yield Action.KILL, start_s, max(0, end_s - start_s)
    else:
        yield Action(fault.kind.removesuffix("_clients")), start_s, fault.duration_s
        if fault.kind == "terminate":  # A drain that is still incomplete is interrupted.
            yield Action.KILL, end_s - STEP_S, STEP_S


def list_events(plan: Plan, fault: Fault, targets: tuple) -> Iterator[Event]:
    later_targets = (ReplicaTarget.PREVIOUS,) if targets[0] in list(ReplicaTarget) else targets
    pause = Event(fault.start_s, Action.PAUSE, targets, fault.duration_s)
    if fault.kind in ("lose_packets", "cut_paths", "block_output", "block_input"):
        yield build_packet_event(plan, fault, pause)
    else:
        for action, start_s, duration_s in list_steps(fault):
            event = Event(start_s, action, targets, duration_s if duration_s < math.inf else None)
            is_copied = action in (Action.ROLLBACK, Action.SWAP_DISK)
            yield replace(event, copy_age_s=fault.copy_age_s) if is_copied else event
            targets = later_targets
    if fault.kind == "duplicate" and (indices := [i for i in fault.indices if i % 2 == 0]):
        paused = select_processes(Role.RECEIVER, indices)
        yield replace(pause, at_s=fault.start_s - STEP_S, target=paused)
    if successor := fault.successor:
        start_s = fault.start_s + fault.duration_s + successor.start_s
        if fault.role != "scheduler":  # Only one of the two faults may target the clients.
            later_targets = select_targets(plan, successor)
        yield from list_events(plan, replace(successor, start_s=start_s), later_targets)


def draw_faults(plan: Plan) -> list[Fault]:
    """No fault coincides with the overload, since it would leave the limited link idle."""
    generators = (
        (plan.is_permanent, PermanentFaultGenerator),
        (plan.is_restoring, RestoreFaultGenerator),
        (plan.is_compound, CompoundFaultGenerator),
        (True, FaultGenerator),
    )
    generator = next(generator for is_selected, generator in generators if is_selected)
    faults = generator(plan).draw_faults()
    if plan.overload_mbit_s:
        first_s, last_s = plan.overload_start_s - plan.episode_period_s, plan.overload_end_s + 2
        faults = [fault for fault in faults if not first_s <= fault.start_s <= last_s]
    if plan.stall_start_s:
        farm = tuple(range(plan.receiver_count))
        faults.append(Fault(plan.stall_start_s, plan.fill_s + 1, "pause_clients", "receiver", farm))
    return faults


def list_limit_events(plan: Plan) -> Iterator[Event]:
    for role, step in ((Role.SENDER, SENDERS_PER_HOST), (Role.SCHEDULER, 1)):
        indices = range(plan.get_node_count(role))
        if packet_rate := getattr(plan, f"{role}_packet_rate"):
            for first in indices[::step]:
                host = (RangeTarget(role, indices[first : first + step]),)
                yield Event(0, Action.LIMIT_PACKET_RATE, host, packets_per_s=packet_rate)
    if plan.overload_mbit_s and plan.host_count == 1:
        yield Event(
            plan.overload_start_s,
            Action.LIMIT_LINK,
            (RangeTarget(Role.SENDER, range(plan.overload_sender_count)),),
            plan.overload_duration_s,
            peer=(RangeTarget(Role.RECEIVER, range(plan.receiver_count)),),
            link_mbit_s=plan.overload_mbit_s,
            shared=True,
        )


def build_scenario(plan: Plan) -> Scenario:
    gap_s = plan.get_time_s(plan.run_tick_count - plan.run_frame_count)
    events = [
        Event(plan.get_time_s(tick), Action.RESTART_RUN, duration_s=gap_s)
        for tick in range(plan.run_frame_count, plan.tick_count, plan.run_tick_count)
    ]
    for fault in draw_faults(plan):
        events += list_events(plan, fault, select_targets(plan, fault))
    senders = itertools.groupby(range(plan.sender_count), plan.get_mean_piece_bytes)
    receivers = itertools.groupby(range(plan.receiver_count), plan.get_capacity_hz)
    return Scenario(
        seed=plan.seed,
        duration_s=plan.get_time_s(plan.tick_count),
        sender_groups=tuple(
            SenderGroup(
                len(list(indices)), piece_bytes, link_mbit_s=plan.sender_link_mbit_s or None
            )
            for piece_bytes, indices in senders
        ),
        receiver_groups=tuple(
            ReceiverGroup(
                len(list(indices)),
                SLOT_COUNT,
                1 / capacity_hz,
                link_mbit_s=plan.receiver_link_mbit_s or None,
                link_queue_kib=plan.link_queue_kib or None,
            )
            for capacity_hz, indices in receivers
        ),
        frame_period_ms=plan.period_us / 1000,
        scheduler_count=plan.scheduler_count,
        storage="disk" if plan.is_on_disk else "memory",
        events=(*list_limit_events(plan), *events),
    )
