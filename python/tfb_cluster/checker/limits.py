"""The promised numbers, and the checker's allowances. See docs/development/checker.md."""

DEADLINE_S = 2.0  # From a piece's publication to its outcome.
SEND_LIMIT_S = 1.2  # A piece that cannot be sent this soon after its frame's first forces a drop.
HEALTH_MARGIN_S = 5.0  # A receiver is unhealthy for this long after a fault.
BACKUP_DEADLINE_S = 10.0  # From the loss of a saved frame's owner to the frame's backup.
MIN_WORKER_TIMEOUT_S = 5.0  # The frames behind a worker that holds one this long may move.
WORKER_TIMEOUT_FACTOR = 6  # Beyond that minimum, the timeout in declared processing times.
MAX_DELIVERY_COUNT = 3  # A frame fails only after at least this many workers have exited with it.
BALANCE_WINDOW_S = 60.0
BALANCE_FRACTION = 0.1
BALANCE_FLOOR_FRAME_COUNT = 1.1
# The shares of an overloaded resource's capacity that must become saved frames.
LINK_EFFICIENCY = 0.95
CPU_EFFICIENCY = 0.85

# An outage can force a drop only if it begins within this time, plus the frame's wire time, after
# the frame's last piece.
IN_FLIGHT_S = 0.3
# A restarted replica can force drops for this long.
REPLICA_RESTART_S = 0.2
# A restarted replica can delay outcomes and releases for this long, and an outage of all receivers
# lasts this much longer than its fault.
RECOVERY_S = 1.0
# A fault can take effect this long after its recorded start.
INJECTION_DELAY_S = 0.25
# A slot must be free for this long before a refusal counts as a violation.
CREDIT_DELAY_S = 0.1
# On several hosts, every fault is widened by this much on both sides.
CLOCK_TOLERANCE_S = 0.25
# Packet loss or delay from these values on counts as a partition. A piece needs three one-way
# messages: status, assignment and the piece itself.
PARTITION_LOSS_PERCENT = 50.0
PARTITION_DELAY_MS = SEND_LIMIT_S * 1000 / 3
