"""The Python counterpart of paced_readout.cpp.

Usage: paced_readout.py DATA_DIRECTORY RATE_HZ FRAME_COUNT PIECE_BYTES
"""

import signal
import sys
import time

import tfb


def run_readout(
    producer: tfb.PieceProducer, rate_hz: float, frame_count: int, piece_bytes: int
) -> None:
    while (run_id := producer.get_run().run_id) == 0:
        time.sleep(0.001)
    start_s, start_cpu_s = time.monotonic(), time.process_time()
    outcomes: list[str] = []
    published_count = 0
    while len(outcomes) < frame_count:
        time.sleep(0.001)
        outcomes += [event.outcome for event in producer.poll_events() if not event.is_release]
        due_count = min(int((time.monotonic() - start_s) * rate_hz), frame_count)
        for frame_id in range(published_count, due_count):
            if (loan := producer.loan_buffer(piece_bytes)) is None:
                raise RuntimeError(f"the region has no space for frame_id={frame_id}")
            loan.payload.fill(1)
            if not producer.publish_loan(run_id, frame_id, loan):
                raise RuntimeError(f"frame_id={frame_id} overflowed")
        published_count = due_count
    times_s = time.monotonic() - start_s, time.process_time() - start_cpu_s
    print(outcomes.count("saved"), *times_s, flush=True)
    signal.pause()


if __name__ == "__main__":
    run_readout(tfb.PieceProducer(sys.argv[1]), float(sys.argv[2]), *map(int, sys.argv[3:5]))
