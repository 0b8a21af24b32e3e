"""Finds what each generator's bidders carry, from a run whose phases rise step by step."""

import csv
from pathlib import Path
from statistics import median

from plan import Generator, Plan


def capacities(plan: Plan, outs: list[Path]) -> dict[str, float]:
    """Requests a second, by the generator's machine."""
    files = {file.name: file for out in outs for file in out.glob("seconds-*.csv")}
    return {each.host: capacity(each, files[f"seconds-{each.number}.csv"]) for each in plan.generators()}


def capacity(generator: Generator, series: Path) -> float:
    """The highest step whose median second had under 0.1% late, and no real fall in bids from the first step's."""
    rows = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(series.open())]
    warm_up, *steps = generator.region.phases
    start, usual_bids, carried = warm_up.seconds, 0.0, 0.0
    for step in steps:
        seconds = [row for row in rows if start <= row["second"] < start + step.seconds]
        start += step.seconds
        on_time, bids = (median(row[n] / row["requests"] for row in seconds) for n in ("on_time", "requests_bid_on"))
        usual_bids = usual_bids or bids
        if on_time > 0.999 and bids >= 0.95 * usual_bids:
            carried = step.rate * generator.share
    return carried
