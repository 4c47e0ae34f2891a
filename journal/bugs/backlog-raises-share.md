# Open: a backlog raises a small share beyond what a late receiver saves

**Found by:** The simulations of [late turns](../late-turns.md).

**How it shows:** If senders and receivers all stall for up to 1.2 s, most seeds have a receiver with 11 saved frames in a window whose share is over 12.2.

**Cause:** The nominal share is 12.06, for which 11 frames suffice. The backlog of a sender's stall raises it, which `BalanceWindow` cannot know in advance.

**Fix:** None. Aiming for 12 frames would leave every turn 0.3 s of lateness, and was not tried.

**Test:** `simulation_known_issue_share_raised_by_a_backlog`, as an expected failure.
