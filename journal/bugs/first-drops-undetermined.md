# Open: the first drops of a limit on the receivers' data traffic are undetermined

**Found by:** The [measurements of drop attribution](../drop-attribution.md#a-limit-on-the-receivers-data-traffic-alone).

**How it shows:** With 20 receivers whose data links carry 70% of the load, half of the runs leave 5 to 16% of the drops of 6 s `undetermined`. With four clusters on four busy
cores, 12 of 20 runs had 7 to 51%. No drop named a wrong node.

**Cause:** No control echo crosses such a limit. The senders probe only a few receivers at a time, and the first drops can precede any queue that lasts 0.4 s.

**Fix:** None.

**Tests:** `KnownIssueQueuesBeforeAllReceiversAreStatedAfterTheFirstDrops` is an expected failure. `test_limit_on_the_data_network_alone_names_its_receivers` checks the names.
