"""Raises an exception wherever a signal handler can, in any supported version of Python."""

import dis
import itertools
import sys

# Python 3.9 runs handlers after all other instructions, and later versions after fewer.
UNCHECKED_INSTRUCTIONS = ("CONTAINS_OP", "LOAD_FAST", "STORE_FAST")


class SignalError(Exception):
    pass


def call_with_interrupted_instruction(function, point_index):
    """Raises SignalError at that point in the package tfb. Returns (is_complete, result)."""
    indexes = itertools.count()

    def trace_function(frame, _event, _argument):
        if not frame.f_globals["__name__"].startswith("tfb"):
            return None
        frame.f_trace_opcodes = True
        previous_name = None

        def trace_instruction(frame, event, _argument):
            nonlocal previous_name
            if event == "opcode":
                if previous_name not in UNCHECKED_INSTRUCTIONS and next(indexes) == point_index:
                    raise SignalError
                previous_name = dis.opname[frame.f_code.co_code[frame.f_lasti]]
            return trace_instruction

        return trace_instruction

    sys.settrace(trace_function)
    try:
        return True, function()
    except SignalError as error:
        return False, error
    finally:
        sys.settrace(None)


def repeat_with_interruptions(function):
    """Yields the result of each repetition of a call that is interrupted one point later."""
    for point_index in itertools.count():
        is_complete, result = call_with_interrupted_instruction(function, point_index)
        yield result if is_complete else function()
        if is_complete:
            assert point_index > 5
            return
