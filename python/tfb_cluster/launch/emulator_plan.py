"""Generates the emulators' plan from a scenario. See docs/development/emulators.md."""

import json
from collections.abc import Iterator
from dataclasses import asdict

from tfb_cluster.index_ranges import merge_indexes
from tfb_cluster.launch.buffer_sizes import compute_ring_bytes
from tfb_cluster.manifest import RunPlan, plan_runs
from tfb_cluster.scenario import EMULATOR_ROLE_BY_ACTION, Action, ConcurrentRun, Event, Scenario

# After the load, reconstruction is sped up so that a frame takes at most this long on average.
_FINAL_PROCESSING_TIME_S = 0.02
# The speed-up releases a frame on every receiver at once, which must not delay the last outcomes.
_FINAL_SPEEDUP_DELAY_S = 1.0
_EVENT_KEYS = (
    "action",
    "at_s",
    "factor",
    "ramp_s",
    "fraction",
    "delay_ms",
    "jitter_ms",
    "frame_id",
)


def format_emulator_plan(scenario: Scenario, run: ConcurrentRun | None = None) -> str:
    """With `run`, it is the plan of that run's readouts."""
    events = [
        entry
        for event in scenario.events
        if event.action in EMULATOR_ROLE_BY_ACTION
        for entry in _describe_event(scenario, event)
    ]
    max_processing_time_s = max(group.processing_time_s for group in scenario.receiver_groups)
    final_speedup = {
        "action": Action.SET_SPEED,
        "at_s": scenario.duration_s + _FINAL_SPEEDUP_DELAY_S,
        "factor": max(1.0, max_processing_time_s / _FINAL_PROCESSING_TIME_S),
    }
    return json.dumps(
        {
            "seed": scenario.seed,
            "frame_period_ms": scenario.frame_period_ms,
            "frame_size_sigma": scenario.frame_size_sigma,
            "runs": [
                _describe_run(scenario, plan)
                for plan in plan_runs(scenario)
                if run is None or plan.run_id == run.run_id
            ],
            "sender_groups": [
                {**asdict(group), "ring_bytes": compute_ring_bytes(scenario, group)}
                for group in scenario.sender_groups
            ],
            "receiver_groups": [asdict(group) for group in scenario.receiver_groups],
            "events": [*events, final_speedup],
        }
    )


def _describe_run(scenario: Scenario, plan: RunPlan) -> dict[str, object]:
    others = [run for run in scenario.runs if run.run_id != plan.run_id]
    return {**asdict(plan), "excluded_senders": [index for run in others for index in run.senders]}


def _describe_event(scenario: Scenario, event: Event) -> Iterator[dict[str, object]]:
    """Yields one entry per range of targets. Each ends with the load at the latest."""
    for indexes in merge_indexes(target.index for target in scenario.list_emulator_targets(event)):
        yield {
            **{key: getattr(event, key) for key in _EVENT_KEYS},
            "duration_s": min(event.end_s, scenario.duration_s) - event.at_s,
            "first_index": indexes[0],
            "last_index": indexes[-1],
        }
