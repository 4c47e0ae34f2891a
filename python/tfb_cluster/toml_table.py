"""Reads TOML tables with checked keys, types and ranges."""

import json
import re
import tomllib
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tfb_cluster.errors import InputError

# Converts a TOML value, or raises ValueError with a description of the expected value.
Converter = Callable[[Any], Any]
_MAX_QUOTE_LENGTH = 200


@dataclass(frozen=True)
class Number:
    """Accepts a number from `minimum` to `maximum`, both included."""

    minimum: float
    maximum: float

    def __call__(self, value: Any) -> float:
        if type(value) in (int, float) and self.minimum <= value <= self.maximum:
            return float(value)
        raise ValueError(f"a number from {self.minimum:g} to {self.maximum:g}")


@dataclass(frozen=True)
class Integer:
    """Accepts an integer from `minimum` to `maximum`, both included."""

    minimum: int
    maximum: int

    def __call__(self, value: object) -> int:
        if type(value) is int and self.minimum <= value <= self.maximum:
            return value
        raise ValueError(f"an integer from {self.minimum} to {self.maximum}")


@dataclass(frozen=True)
class Choice:
    """Accepts a value that equals one of `choices`, and returns that choice."""

    choices: Collection[object]

    def __call__(self, value: object) -> object:
        for choice in self.choices:
            if choice == value and isinstance(choice, type(value)):
                return choice
        raise ValueError("one of " + ", ".join(map(format_value, self.choices)))


def convert_tables(value: object) -> list[dict[str, Any]]:
    if isinstance(value, list) and all(isinstance(item, dict) for item in value):
        return value
    raise ValueError("an array of tables, written with double brackets")


def format_value(value: object) -> str:
    """Formats a scalar or an array of scalars as TOML."""
    return json.dumps(value, default=str, ensure_ascii=False)


def _quote_line(text: str, error: tomllib.TOMLDecodeError) -> str:
    """Returns the line of `error`, with the names of characters that look like TOML's own."""
    match = re.search(r"at line (\d+)", str(error))
    line = text.split("\n")[int(match[1]) - 1 if match else -1][:_MAX_QUOTE_LENGTH]
    return "; the line is: " + line.encode("ascii", "namereplace").decode()


def load_document(path: Path) -> dict[str, Any]:
    try:
        text = path.read_text(encoding="utf-8-sig")
        return tomllib.loads(text)
    except tomllib.TOMLDecodeError as error:
        raise InputError(f"{path}: invalid TOML: {error}{_quote_line(text, error)}") from error
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except ValueError as error:
        raise InputError(f"{path}: {error}") from error


def convert_value(location: str, key: str, value: object, converter: Converter) -> Any:
    try:
        return converter(value)
    except ValueError as error:
        message = f"{location}: {key} = {format_value(value)} is invalid: expected {error}"
        raise InputError(message) from error


def convert_table(
    location: str,
    table: Mapping[str, object],
    converters: Mapping[str, Converter],
    required_keys: Collection[str],
) -> dict[str, Any]:
    """Returns the converted values of `table`. `location` starts every error message."""
    for key, value in table.items():
        if key not in converters:
            raise InputError(
                f"{location}: {key} = {format_value(value)} is an unknown key: "
                f"expected one of {', '.join(converters)}"
            )
    for key in required_keys:
        if key not in table:
            raise InputError(f"{location}: the required key {key} is missing")
    return {
        key: convert_value(location, key, value, converters[key]) for key, value in table.items()
    }


def format_table(header: str, table: Mapping[str, object]) -> str:
    """Formats `table` below the line `header`, without the keys whose value is None."""
    lines = [f"{key} = {format_value(value)}" for key, value in table.items() if value is not None]
    return "\n".join([header, *lines, ""])
