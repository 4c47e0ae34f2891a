"""Renders a report as one HTML page with no script and no external resource."""

from html import escape

from tfb_cluster.report.content import Content, Table
from tfb_cluster.report.plots import plot_balance, plot_latency, plot_occupancy

MAX_TABLE_ROW_COUNT = 100

_STYLE = """
body { font: 14px/1.4 system-ui, sans-serif; color: #1f2933; background: #fff;
       max-width: 960px; margin: 20px auto; padding: 0 16px }
h1 { font-size: 22px; margin: 0 0 12px } h2 { font-size: 16px; margin: 18px 0 0 }
p { margin: 0 0 4px; color: #52606d }
.verdict { color: #fff; border-radius: 4px; padding: 2px 10px; margin-left: 10px; font-size: 16px }
.pass { background: #1b7f4b } .fail { background: #c62828 } .warning { background: #b45309 }
hr { margin: 24px 0 }
dl { display: flex; flex-wrap: wrap; gap: 8px 32px; margin: 0 }
dt { color: #52606d; font-size: 12px } dd { margin: 0; font-size: 18px; font-weight: 600 }
table { border-collapse: collapse; width: 100% }
th, td { text-align: left; padding: 3px 12px 3px 0; border-bottom: 1px solid #e4e7eb }
td { overflow-wrap: anywhere }
svg { width: 100% } text { font-size: 11px; fill: #52606d } polyline { fill: none }
.grid { stroke: #e4e7eb } .limit { stroke: #c62828; stroke-dasharray: 5 4 }
.primary { stroke: #1565c0; stroke-width: 1.4 } .secondary { stroke: #7b8794 }
.event { fill: #f59e0b; opacity: .22 } .excluded { fill: #e4e7eb }
.receiver { fill: #1565c0 } .failure { fill: #c62828 }
"""


def _render_table(table: Table) -> str:
    if not table.rows:
        return ""
    header = "".join(f"<th>{escape(column)}</th>" for column in table.columns)
    body = "".join(
        "<tr>" + "".join(f"<td>{escape(str(cell))}</td>" for cell in row) + "</tr>"
        for row in table.rows[:MAX_TABLE_ROW_COUNT]
    )
    omitted_count = len(table.rows) - MAX_TABLE_ROW_COUNT
    note = f"<p>{omitted_count} more rows are omitted.</p>" if omitted_count > 0 else ""
    return f"<h2>{escape(table.title)}</h2><table><tr>{header}</tr>{body}</table>{note}"


def _render_plot(title: str, caption: str, svg: str) -> str:
    return f"<h2>{title}</h2><p>{escape(caption)}</p>{svg}"


def _render_badges(content: Content) -> str:
    badges = [("warning", warning) for warning in content.warnings]
    if content.is_passed is not None:
        pass_style = "warning" if content.warnings else "pass"
        badges.insert(0, (pass_style, "PASS") if content.is_passed else ("fail", "FAIL"))
    return "".join(f'<span class="verdict {style}">{escape(text)}</span>' for style, text in badges)


def _render_content(content: Content) -> str:
    figures = "".join(
        f"<div><dt>{escape(name)}</dt><dd>{escape(value)}</dd></div>"
        for name, value in content.figures.items()
    )
    header = f"<h1>{escape(content.title)}{_render_badges(content)}</h1><dl>{figures}</dl>"
    if content.parts:
        return "\n<hr>".join([header, *map(_render_content, content.parts)])
    events = Table(
        "Events",
        ["Number", "Start (s)", "End (s)", "Event"],
        [
            [number, f"{marker.start_s:.2f}", f"{marker.end_s:.2f}", marker.label]
            for number, marker in enumerate(content.markers, 1)
        ],
    )
    legend = "Blue: maximum. Grey: mean. Dashed: deadline. Red dots: drops. Amber: events."
    sections = [
        header,
        _render_plot("Latency", f"{content.latency_caption} {legend}", plot_latency(content)),
        _render_plot(
            "Slot occupancy",
            content.occupancy_caption,
            plot_occupancy(content) if content.slot_count else "",
        ),
        _render_plot("Balance", content.balance_caption, plot_balance(content)),
        *map(_render_table, [events, *content.tables]),
    ]
    return "\n".join(sections)


def render_page(content: Content) -> str:
    return (
        '<!doctype html>\n<html lang="en"><head><meta charset="utf-8">'
        '<meta name="viewport" content="width=device-width, initial-scale=1">'
        f"<title>{escape(content.title)}</title><style>{_STYLE}</style></head><body>\n"
        + _render_content(content)
        + "\n</body></html>\n"
    )
