"""Draws freshness through a failure, from the JSON reports of `deltrie bench`.

python -m benchmarks.failure_plot LABEL=report.json@SECOND ... > failure.svg

SECOND is the second of the report's timeline in which the failure came.
"""

import json
import sys

BEFORE_S, AFTER_S, TOP_S = 3, 18, 12
LEFT, BOTTOM, WIDTH, HEIGHT = 50, 270, 600, 240
COLOURS = ["#0b6bcb", "#1a8a4a", "#c2410c"]


def x(second):
    return round(LEFT + (second + BEFORE_S) / (BEFORE_S + AFTER_S) * WIDTH)


def y(seconds):
    return round(BOTTOM - seconds / TOP_S * HEIGHT)


def text(left, top, words, more=""):
    return f'<text x="{left}" y="{top}" {more}>{words}</text>'


def curve(index, argument):
    label, source = argument.rsplit("=", 1)
    path, failure = source.split("@")
    with open(path) as file:
        moments = json.load(file)["timeline"][int(failure) - BEFORE_S : int(failure) + AFTER_S + 1]
    points = (f"{x(at)},{y(moment['freshness_ms']['max'] / 1000)}" for at, moment in enumerate(moments, -BEFORE_S))
    yield f'<polyline points="{" ".join(points)}" fill="none" stroke="{COLOURS[index]}" stroke-width="2"/>'
    yield text(LEFT + WIDTH, 50 + 18 * index, label, f'text-anchor="end" fill="{COLOURS[index]}"')


def drawing(arguments):
    yield '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 670 315" font-family="sans-serif" font-size="13">'
    yield '<rect width="670" height="315" fill="white"/>'
    yield text(LEFT, 18, "Worst freshness of the batches due in each second")
    yield text(LEFT + WIDTH // 2, 308, "Seconds after the machine was destroyed", 'text-anchor="middle"')
    for seconds in range(0, TOP_S + 1, 2):
        yield f'<path d="M{LEFT} {y(seconds)}h{WIDTH}" stroke="{"#555" if seconds == 2 else "#e3e3e3"}"/>'
        yield text(LEFT - 6, y(seconds) + 4, f"{seconds} s", 'text-anchor="end"')
    for second in range(0, AFTER_S + 1, 2):
        yield text(x(second), BOTTOM + 17, second, 'text-anchor="middle"')
    for index, argument in enumerate(arguments):
        yield from curve(index, argument)
    yield "</svg>"


if __name__ == "__main__":
    print("\n".join(drawing(sys.argv[1:])))
