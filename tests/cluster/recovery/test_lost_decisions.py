"""Saved frames and running nodes outlive a forced recovery that loses decisions about them."""

import signal

import pytest
from cluster_harness import wait_until
from operator_cluster import RECEIVERS, SCHEDULERS, SENDERS
from test_changing_senders import EditedCluster

import tfb

TIMEOUT_S = 60
SURVIVOR = SCHEDULERS[0]
NEW_RECEIVER = RECEIVERS[-1]


class LossCluster(EditedCluster):
    """No worker runs. A test stops SURVIVOR where the lost decisions begin."""

    senders = SENDERS

    def start_without_new_receiver(self):
        self.initialize_cluster()
        for name in SCHEDULERS + SENDERS + RECEIVERS[:-1]:
            self.start_node(name)
        self.wait_for_nodes()

    def wait_for_nodes(self):
        receiver_count = sum(name in RECEIVERS for name in self.nodes)
        self.wait_for_status(
            lambda status: (
                status["receivers"]["ready"] == receiver_count
                and status["senders"]["up"] == len(self.senders)
            )
        )

    def stop_survivor(self):
        self.wait_for_status(lambda status: status["tolerated_failure_count"] == 1)
        # Without this replica, the command is committed only when SURVIVOR has the whole log.
        self.nodes[SCHEDULERS[1]].send_signal(signal.SIGSTOP)
        self.run_operator("undrain", RECEIVERS[0], "--timeout", "30")
        self.nodes[SCHEDULERS[1]].send_signal(signal.SIGCONT)
        self.kill_node(SURVIVOR)

    def force_recovery(self):
        for name in SCHEDULERS[1:]:
            self.kill_node(name, wipes_disk=True)
        self.run_operator("replica", "recover", "--force", "--name", SURVIVOR)
        for name in SCHEDULERS:
            self.start_node(name)
        self.wait_for_status(lambda status: status["tolerated_failure_count"] == 1)
        self.run_operator("undrain", RECEIVERS[0], "--timeout", "30")  # After the restoration.

    def restart_node(self, name, wipes_disk=False):
        role = name.partition("-")[0]
        count = len(self.select_records(f"{role}_registered"))
        self.kill_node(name, wipes_disk)
        self.start_node(name)
        wait_until(lambda: len(self.select_records(f"{role}_registered")) > count)

    def start_run_at_zero(self):
        self.run_operator(
            "run", "start", "--first-frame-id", "0", "--allow-unready-receivers", "--wait"
        )

    def save_frame(self, frame_id=0, run_id=1):
        """Returns the owner. Each piece is its sender's name."""
        for name in self.senders:
            with tfb.PieceProducer(self.get_data_directory(name)) as producer:
                loan = producer.loan_buffer(len(name))
                loan.payload[:] = list(name.encode())
                producer.publish_loan(run_id, frame_id, loan)
        return self.wait_for_owner(frame_id=frame_id)

    def wait_for_owner(self, **fields):
        return wait_until(lambda: self.select_records("frame_saved", **fields))[0]["receiver"]

    def deliver_frame(self, owner):
        with (
            tfb.FrameConsumer(self.get_data_directory(owner)) as consumer,
            consumer.acquire_frame(TIMEOUT_S) as frame,
        ):
            assert [bytes(piece).decode() for piece in frame.pieces.values()] == self.senders

    def wait_for_result(self):
        return wait_until(lambda: self.select_records("frame_released"))[0]["result"]


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = LossCluster(tmp_path)
    try:
        cluster.start_without_new_receiver()
        yield cluster
    finally:
        cluster.stop_cluster()


@pytest.mark.parametrize("known_to", ["senders", "new_owner"])
def test_moved_frame_stays_with_its_new_owner(cluster, known_to):
    cluster.start_run_at_zero()
    first_owner = cluster.save_frame()
    cluster.stop_survivor()
    cluster.kill_node(first_owner, wipes_disk=True)
    cluster.run_operator("retire", first_owner)
    owner = cluster.wait_for_owner(is_copy=True)
    for name in SENDERS:
        cluster.restart_node(name, wipes_disk=known_to == "new_owner")
    if known_to == "senders":
        cluster.kill_node(owner)
    cluster.force_recovery()
    if known_to == "senders":  # A summary has no owners, so the receiver claims the frame.
        cluster.start_node(owner)
    assert cluster.wait_for_owner(is_copy=True) == owner
    cluster.restart_node(owner)
    cluster.deliver_frame(owner)
    assert cluster.wait_for_result() == "reconstructed"


def test_processes_whose_registrations_are_lost_register_again(cluster):
    cluster.start_run_at_zero()
    cluster.stop_survivor()
    for name in SENDERS + RECEIVERS[:-1]:
        cluster.restart_node(name)
    cluster.wait_for_nodes()
    owner = cluster.save_frame()
    cluster.force_recovery()
    cluster.wait_for_nodes()
    cluster.deliver_frame(owner)
    assert cluster.wait_for_result() == "reconstructed"
    cluster.deliver_frame(cluster.save_frame(1))


def test_receiver_whose_name_is_lost_delivers_its_frame_after_a_restart(cluster):
    cluster.start_run_at_zero()
    cluster.stop_survivor()
    cluster.start_node(NEW_RECEIVER)
    cluster.wait_for_nodes()
    for name in RECEIVERS[:-1]:
        cluster.run_operator("drain", name)
    assert cluster.save_frame() == NEW_RECEIVER
    cluster.force_recovery()
    cluster.wait_for_nodes()
    cluster.restart_node(NEW_RECEIVER)
    cluster.wait_for_nodes()
    cluster.deliver_frame(NEW_RECEIVER)


def test_frame_is_restored_on_a_receiver_whose_undrain_is_lost(cluster):
    cluster.start_run_at_zero()
    for name in RECEIVERS[1:-1]:
        cluster.run_operator("drain", name)
    cluster.stop_survivor()
    cluster.run_operator("drain", RECEIVERS[0])
    cluster.run_operator("undrain", RECEIVERS[1])
    assert cluster.save_frame() == RECEIVERS[1]
    cluster.force_recovery()
    cluster.deliver_frame(RECEIVERS[1])
    assert cluster.wait_for_result() == "reconstructed"


def test_nodes_start_with_damaged_journals(cluster):
    for name, content in ((SENDERS[0], b""), (RECEIVERS[0], b"UFBJOURN" * 100)):
        cluster.kill_node(name)
        path = cluster.get_data_directory(name) / "decisions.journal"
        path.write_bytes(content)
        cluster.restart_node(name)
        assert path.with_suffix(".journal.damaged").read_bytes() == content


def test_frame_that_only_its_holders_know_is_delivered(cluster):
    cluster.start_run_at_zero()
    cluster.stop_survivor()
    cluster.kill_node(cluster.save_frame(), wipes_disk=True)
    wait_until(lambda: cluster.select_records("pieces_released"))
    for name in SENDERS:
        cluster.restart_node(name, wipes_disk=True)
    cluster.force_recovery()
    cluster.deliver_frame(cluster.wait_for_owner(is_copy=True))
    assert cluster.wait_for_result() == "reconstructed"


@pytest.mark.parametrize("senders", [["sender-1"], ["sender-2", "sender-1", "sender-0"]])
def test_run_continues_with_a_sender_list_whose_change_is_lost(cluster, senders):
    cluster.start_node(NEW_RECEIVER)
    cluster.wait_for_nodes()
    cluster.stop_survivor()
    cluster.senders = senders
    cluster.change_senders(senders, schedulers=SCHEDULERS[1:])
    cluster.start_run_at_zero()
    owner = cluster.save_frame()
    cluster.force_recovery()
    cluster.wait_for_nodes()
    cluster.deliver_frame(owner)
    assert cluster.wait_for_result() == "reconstructed"
    cluster.deliver_frame(cluster.save_frame(1))


def test_saved_frame_is_delivered_after_every_log_is_lost(cluster):
    cluster.start_run_at_zero()
    owner = cluster.save_frame()
    for name in SCHEDULERS:
        cluster.kill_node(name, wipes_disk=True)
    cluster.remove_restart_records()
    for name in SCHEDULERS:
        cluster.start_node(name)
    cluster.wait_for_output(
        ["diagnose"], lambda report: "logs_empty" in [item["cause"] for item in report["findings"]]
    )
    for name in SCHEDULERS:
        cluster.kill_node(name, wipes_disk=True)
    cluster.get_data_directory(SURVIVOR).mkdir()
    refusal = cluster.run_command("replica", "recover", "--force", "--name", SURVIVOR)
    assert (refusal.returncode, "tfb bootstrap" in refusal.stderr) == (1, True)
    cluster.run_operator("bootstrap", "--name", SURVIVOR)
    cluster.run_operator("replica", "recover", "--force", "--name", SURVIVOR)
    for name in SCHEDULERS:
        cluster.start_node(name)
    cluster.wait_for_status(lambda status: status["tolerated_failure_count"] == 1)
    cluster.deliver_frame(owner)
    cluster.wait_for_nodes()
    cluster.deliver_frame(cluster.save_frame(1))
