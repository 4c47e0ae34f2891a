# A frame is dropped although a receiver has a free slot (open)

**Found by.** A sweep of default seeds: 80027092 and 80051575 (`no_credit`), and 80080974 (`transfer_timeout`).

**Cause.** Not traced.

**Test.** `simulation_known_issue_drop_beside_a_free_slot`.
