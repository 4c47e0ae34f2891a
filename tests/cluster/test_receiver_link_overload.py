"""P9 when the receivers' links are the bottleneck."""

import pytest
from cluster_harness import RECEIVERS, SENDERS, make_event

LINK_MBIT_S = 1.17
RECEIVER_COUNT = 20


@pytest.mark.xfail(strict=False, reason="attempts expire behind the queues of slow, lossy links")
def test_overloaded_receiver_links_keep_their_goodput(run_scenario):
    run_scenario(
        make_event(0, "limit_link", "receivers", link_mbit_s=LINK_MBIT_S),
        senders=[SENDERS | {"piece_bytes": 10_000}],
        receivers=[RECEIVERS | {"count": RECEIVER_COUNT, "slot_count": 32}],
        duration_s=10,
        allows_drops=True,
    )
