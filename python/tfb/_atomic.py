"""Sequences of steps that no signal handler can separate.

Python 3.9 runs a handler between most instructions, and later versions after each call. None runs
while native code iterates, so the steps are a lazy iterator over calls of native functions.

A function hands a result to its caller with

    _ = RUN_ALL in steps
    return result

where `steps` remove the result from the state that a repeated call would find. No version checks
for signals after the operator `in`, after the access of a local variable, or at a return.
"""

from __future__ import annotations

import itertools
from collections.abc import Callable, Iterator
from typing import Any

Steps = Iterator[Any]
RUN_ALL = object()  # No step returns it.


def defer_call(function: Callable[..., Any], *arguments: object) -> Steps:
    """`function` is native. Join steps with itertools.chain."""
    return itertools.starmap(function, [arguments])
