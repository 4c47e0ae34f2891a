"""Waits for a run, and publishes a 4 KiB piece of each of its first frames, every 2.8 ms.

Usage: readout.py DATA_DIRECTORY FRAME_COUNT
"""

import random
import sys
import time

import tfb

if len(sys.argv) != 3:
    sys.exit("expected DATA_DIRECTORY FRAME_COUNT")
frame_count = int(sys.argv[2])
# The tag tells this program's pieces from those that it inherits from an earlier one.
tag = random.getrandbits(64)
with tfb.PieceProducer(sys.argv[1]) as producer:
    while not (run := producer.get_run()).is_active:
        producer.wait_for_events()
        producer.poll_events()  # An inherited event would end every wait at once.

    def poll_outcomes() -> list[str]:
        events = producer.poll_events()
        return [event.outcome for event in events if event.tag == tag and not event.is_release]

    outcomes = []
    start_s = time.monotonic()
    for index in range(frame_count):
        time.sleep(max(start_s + index * 0.0028 - time.monotonic(), 0))
        outcomes += poll_outcomes()
        frame_id = run.first_frame_id + index
        if loan := producer.loan_buffer(4096):
            loan.payload[:] = frame_id % 256
            is_queued = producer.publish_loan(run.run_id, frame_id, loan, tag)
        else:
            is_queued = producer.report_overflow(run.run_id, frame_id, tag)
        if not is_queued:
            outcomes.append("sender_overflow")
    while len(outcomes) < frame_count:
        producer.wait_for_events()
        outcomes += poll_outcomes()

print(f"saved {outcomes.count('saved')} of {frame_count} frames")
sys.exit(outcomes.count("saved") != frame_count)
