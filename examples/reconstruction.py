"""Prints the sum of each frame's bytes and the end of each run, until a signal ends it.

Usage: reconstruction.py DATA_DIRECTORY
"""

import sys

import tfb

if len(sys.argv) != 2:
    sys.exit("expected DATA_DIRECTORY")
if sys.stdout is None:  # print would then discard the results without an error.
    sys.exit("the standard output is closed")
for event in tfb.FrameConsumer(sys.argv[1]).iterate_events():
    if isinstance(event, tfb.RunEnd):
        # No further frame of the run can follow: close its output file here.
        print(f"run {event.run_id} has ended", file=sys.stderr)
        continue
    with event as frame:  # Releases the frame. After an exception, it is delivered again.
        byte_sum = sum(int(piece.sum()) for piece in frame.pieces.values())
        print(f"run {frame.run_id} frame {frame.frame_id} sum {byte_sum}", flush=True)
