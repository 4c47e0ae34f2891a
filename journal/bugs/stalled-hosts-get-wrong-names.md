# Drops named stalled hosts as unreachable, or for their links (partly open)

**Found by:** Runs on 33 virtual machines, and an independent tester, a model, that stalled groups of nodes.

**How it showed:** Most drops named nodes without a fault as `unreachable`, `missing_piece` or `link`. The checker counted starved nodes as healthy.

**Cause:** No node measured its stalls, and a drop used any evidence of its moment, whether or not its frame had waited for that.

**Fix:** [The longest wait](../drop-attribution.md#the-longest-wait). Nodes log `cpu_wait`, and the checker accepts such a node's name as `cpu`.
Its first rule accepted `unreachable` too, which a review showed to hide this bug.

**Cost:** One byte in a status or report, or up to ten after a stall, and up to one log line per second.

A later tester found senders `unreachable` whose full link had lost their statuses: 25 and 21 drops in two runs. Such a silence is now `link` if the
sender has stated its queue within a frame deadline and has not exited: 0, 3 and 0 in three runs. `ASenderWhoseFullLinkLosesItsStatusesIsNotUnreachable` shows it.

**Open:** The frames whose reports were late for that reason are `missing_piece` without a cause. One run on 33 stalling machines had 4 wrong names in 522 drops,
which were not traced. A first long stall that lasts at the drop is a silence, because nothing tells it from a cut.

**Tests:** `DropCauseTest`, `DropAttributionTest.AStarvedSenderIsNamedForItsCpuAndNotAsUnreachable` and its neighbours,
`QueueMonitorTest.EchoesThatWaitForAStalledProcessAreNoQueueOnItsLink`, `test_measured_cpu_wait_justifies_a_name_but_no_drop`.
`KnownIssueAPieceWhoseReportAFullLinkLosesIsMissingWithoutACause` and `KnownIssueDropsHaveAWrongNameOrCauseIfAllHostsStall` are expected failures. In the shape of the
second, about one seed in ten has such drops, and none of 18 similar ones in which the replicas did not stall.
