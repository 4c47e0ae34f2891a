"""Prints the sum of each frame's bytes, until a signal ends it.

Usage: reconstruction.py DATA_DIRECTORY
"""

import sys

import tfb

if len(sys.argv) != 2:
    sys.exit("expected DATA_DIRECTORY")
if sys.stdout is None:  # print would then discard the results without an error.
    sys.exit("the standard output is closed")
for frame in tfb.FrameConsumer(sys.argv[1]):
    with frame:  # Releases the frame. After an exception, it is delivered again.
        byte_sum = sum(int(piece.sum()) for piece in frame.pieces.values())
        print(f"run {frame.run_id} frame {frame.frame_id} sum {byte_sum}", flush=True)
