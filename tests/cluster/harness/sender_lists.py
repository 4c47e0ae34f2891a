"""The procedure of docs/operations/senders.md."""

from cluster_harness import get_loopback_prefix
from local_cluster import RECEIVERS, SCHEDULERS

SENDER_GROUP = """
[[sender_group]]
names = "{name}"
addresses = "{prefix}.{host}"
data_directory = "data/{{name}}"
buffer_bytes = 2_000_000
"""


def change_senders(cluster, names, wiped_names=(), schedulers=SCHEDULERS):
    for name in cluster.nodes:
        cluster.nodes[name].terminate()
    for name in list(cluster.nodes):
        cluster.kill_node(name, wipes_disk=name in wiped_names)
        del cluster.nodes[name]
    tables = cluster.cluster_file.read_text().split("\n\n")
    text = "\n\n".join(table for table in tables if "sender_group" not in table)
    for name in names:
        text += SENDER_GROUP.format(
            name=name, prefix=get_loopback_prefix(), host=40 + int(name[-1])
        )
    cluster.cluster_file.write_text(text.replace("\n[[", "\n\n[["))
    for name in schedulers + names + RECEIVERS:
        cluster.start_node(name)
    cluster.wait_for_status(
        lambda status: (
            [n["name"] for n in status["sender_nodes"] if n["is_up"]] == names
            and status["receivers"]["ready"] == len(RECEIVERS)
        )
    )
