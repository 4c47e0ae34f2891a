"""A minimal inline SVG chart. All text is escaped here."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from html import escape

WIDTH, HEIGHT = 960, 210
LEFT, RIGHT, TOP, BOTTOM = 64, WIDTH - 12, 18, HEIGHT - 36
CHARACTER_WIDTH = 7


@dataclass(frozen=True)
class Axis:
    label: str
    low: float
    high: float
    is_logarithmic: bool = False

    def get_fraction(self, value: float) -> float:
        """Returns the position of `value` from 0 to 1, clamped."""
        value = min(max(value, self.low), self.high)
        if self.is_logarithmic:
            return math.log(value / self.low) / math.log(self.high / self.low)
        return (value - self.low) / (self.high - self.low)

    def list_ticks(self) -> list[float]:
        if self.is_logarithmic:
            exponents = range(math.ceil(math.log10(self.low)), int(math.log10(self.high)) + 1)
            return [10.0**exponent for exponent in exponents]
        span = self.high - self.low
        unit = 10.0 ** math.floor(math.log10(span / 8))
        step = next(unit * factor for factor in (1, 2, 5, 10) if span / (unit * factor) <= 8)
        return [
            step * i for i in range(math.ceil(self.low / step), math.floor(self.high / step) + 1)
        ]


class Chart:
    def __init__(self, description: str, x_axis: Axis, y_axis: Axis) -> None:
        self._description = description
        self._x_axis = x_axis
        self._y_axis = y_axis
        self._elements: list[str] = []
        self._label_end_x = 0.0  # A band's label is omitted if it would overlap the previous one.
        for tick in y_axis.list_ticks():
            self.add_line([(x_axis.low, tick), (x_axis.high, tick)], "grid")
            self._add_text(LEFT - 6, self._get_y(tick) + 4, f"{tick:,g}", "end")
        for tick in x_axis.list_ticks():
            self._add_text(self._get_x(tick), BOTTOM + 15, f"{tick:,g}", "middle")
        self._add_text((LEFT + RIGHT) / 2, HEIGHT - 4, x_axis.label, "middle")
        self._add_text(LEFT - 6, TOP - 8, y_axis.label, "end")

    def _get_x(self, value: float) -> float:
        return round(LEFT + self._x_axis.get_fraction(value) * (RIGHT - LEFT), 1)

    def _get_y(self, value: float) -> float:
        return round(BOTTOM - self._y_axis.get_fraction(value) * (BOTTOM - TOP), 1)

    def _add_text(self, x: float, y: float, text: str, anchor: str) -> None:
        self._elements.append(f'<text x="{x}" y="{y}" text-anchor="{anchor}">{escape(text)}</text>')

    def add_line(self, points: Iterable[tuple[float, float]], style: str) -> None:
        coordinates = " ".join(f"{self._get_x(x)},{self._get_y(y)}" for x, y in points)
        self._elements.append(f'<polyline class="{style}" points="{coordinates}"/>')

    def add_limit(self, value: float) -> None:
        self.add_line([(self._x_axis.low, value), (self._x_axis.high, value)], "limit")

    def add_band(self, start: float, end: float, style: str, tooltip: str, label: str = "") -> None:
        left = self._get_x(start)
        width = max(1.5, round(self._get_x(end) - left, 1))
        self._elements.append(
            f'<rect class="{style}" x="{left}" y="{TOP}" width="{width}" height="{BOTTOM - TOP}">'
            f"<title>{escape(tooltip)}</title></rect>"
        )
        if label and left >= self._label_end_x:
            self._label_end_x = left + CHARACTER_WIDTH * (len(label) + 1)
            self._add_text(left, TOP - 5, label, "start")

    def add_point(self, x: float, y: float, style: str, tooltip: str) -> None:
        self._elements.append(
            f'<circle class="{style}" cx="{self._get_x(x)}" cy="{self._get_y(y)}" r="1.8">'
            f"<title>{escape(tooltip)}</title></circle>"
        )

    def render_svg(self) -> str:
        return (
            f'<svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img" '
            f'aria-label="{escape(self._description)}">{"".join(self._elements)}</svg>'
        )
