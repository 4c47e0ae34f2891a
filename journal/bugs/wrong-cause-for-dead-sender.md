# diagnose gave the wrong cause for a dead sender

**Found by:** An independent tester, a model.

**How it showed:** Once the outage was older than the examined records, its drops were charged to the readout. After an
election, a killed sender became `sender_silent`.

**Cause:** Only outages that began within the period explained drops. A new leader did not know of the closed
connection, and a replica knew whose connection closed only if that sender had once subscribed to it.

**Fix:** The diagnosis first reads the conditions before the period, also with `--until`. A recorded `disconnected`
stays until the sender is heard. A sender subscribes once on each new connection, and cancels that at once if it does
not need it.

**Cost:** `diagnose` reads up to 50,000 more records (not timed). Two more messages per new connection of a sender.

**Tests:** `DiagnosisTest.AnOutageThatBeganBeforeThePeriodExplainsItsDrops`,
`test_killed_sender_is_down_for_every_leader`.
