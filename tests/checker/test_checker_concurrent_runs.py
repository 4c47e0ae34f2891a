"""A [[run]] is checked with only its own receivers, and its own faults."""

import math

import pytest
from synthetic_run import get_failures, make_fault

from tfb_cluster.checker.concurrent_runs import list_memberships, select_faults
from tfb_cluster.checker.history import merge_faults
from tfb_cluster.manifest import Manifest
from tfb_cluster.scenario import ConcurrentRun, ReceiverGroup, Scenario, SenderGroup

RUNS = (ConcurrentRun(1, range(2), range(2)), ConcurrentRun(2, range(2, 3), range(2, 3)))
SCENARIO = Scenario(1, 20, (SenderGroup(3, 1000),), (ReceiverGroup(4),), runs=RUNS)


@pytest.mark.parametrize(
    ("assignment_s", "expected_failures"), [(0, {}), (10, {"exactly_once": 25})]
)
def test_receiver_gets_frames_only_after_its_assignment(run, assignment_s, expected_failures):
    run.scenario_suffix = '[[run]]\nsenders = "0-2"\nreceivers = "0-2"'
    run.add_fault("assign_receivers", ["receiver-3"], assignment_s, assignment_s)
    assert get_failures(run.check_promises()) == expected_failures


def test_only_the_faults_of_its_own_nodes_can_explain_a_drop():
    faults = [
        make_fault("assign_receivers", ["receiver-1"], 1, 2, run_index=1),
        make_fault("kill", ["readout-0", "receiver-0"], 3, 4),
        make_fault("kill", ["receiver-1"], 5, 6),
        make_fault("kill", ["scheduler-0"], 7, 8),
    ]
    timed_faults = merge_faults([Manifest(faults=faults)], 0)
    memberships = list_memberships(SCENARIO, timed_faults, RUNS[1])
    assert list(map(list, memberships)) == [[], [(1, math.inf)], [(-math.inf, math.inf)], []]
    assert list(list_memberships(SCENARIO, timed_faults, RUNS[0])[1]) == [(-math.inf, 2)]
    selected = select_faults(timed_faults, RUNS[1], memberships)
    assert [fault.start_s for fault in selected] == [1, 5, 7]
