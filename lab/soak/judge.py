"""Reads a soak's folder, prints its figures, and exits 1 if it failed: judge.py FOLDER"""

import csv
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median
from typing import Any

from faults import ELDERS

Line = dict[str, Any]
Points = list[tuple[float, float]]

PARTS = 8
# A figure may end this much above where it stood in the middle of the run, and by its unit's slack besides.
GROWTH = 1.1
SLACK = {"resident MB": 20, "heap MB": 3, "threads": 5, "open files": 20, "snapshot ms": 50, "snapshot MB": 0.2}
FOLDER_SLACK_MB = 4
# These are kept for longer than a soak, so it is their growth that must be level.
KEPT = ("wins/ MB", "history/ MB")


def by_part(points: Points, start: float, seconds: float) -> list[float | None]:
    parts: list[list[float]] = [[] for _ in range(PARTS)]
    for time, value in points:
        parts[min(PARTS - 1, int((time - start) / seconds * PARTS))].append(value)
    return [median(values) if values else None for values in parts]


def is_level(figure: str, parts: list[float | None]) -> bool:
    """Compares the last quarter with the second. A figure without samples fails."""
    third, fourth, seventh, eighth = parts[2], parts[3], parts[6], parts[7]
    if third is None or fourth is None or seventh is None or eighth is None:
        return False
    if figure in KEPT:
        return eighth - seventh <= (fourth - third) * 1.5 + 1
    return min(seventh, eighth) <= max(third, fourth) * GROWTH + SLACK.get(figure, FOLDER_SLACK_MB)


def print_samples(log: list[Line], start: Line) -> list[str]:
    """Each elder has its own rows, and the other nodes of a role share theirs. Returns what did not level off."""
    series: dict[tuple[str, str], Points] = defaultdict(list)
    for line in log:
        for figure, value in line.get("figures", {}).items():
            nodes = line["node"] if line["node"] in ELDERS else f"other {line['role']} nodes"
            series[figure, nodes].append((line["time"], value))
    ends = [f"{start['seconds'] / 60 * (part + 1) / PARTS:g}" for part in range(PARTS)]
    print(f"| Median, up to minute | | {' | '.join(ends)} |\n|{'---|' * (PARTS + 2)}")
    faults = [f"no sample of {figure}" for figure in SLACK if not any(figure == name for name, _ in series)]
    for (figure, nodes), points in sorted(series.items()):
        if figure.endswith("/ MB") and max(value for _, value in points) < 0.1:
            continue
        parts = by_part(points, start["time"], start["seconds"])
        cells = ["" if value is None else f"{value:.{0 if value >= 100 else 1}f}" for value in parts]
        print(f"| {figure} | {nodes} | {' | '.join(cells)} |")
        if not is_level(figure, parts):
            faults.append(f"{figure} of {nodes} did not level off")
    return faults


def print_tasks(folder: Path, log: list[Line]) -> None:
    """Every request should get a bid, so what a task costs is how many more get none than in quiet seconds."""
    seconds: dict[int, Counter[str]] = defaultdict(Counter)
    for part in (folder / "record").glob("part-?.json"):
        start = json.loads(part.read_text())
        with (folder / f"record/seconds-{start['generator']}.csv").open() as file:
            for row in csv.DictReader(file):
                counts = {name: int(row[name]) for name in ("requests", "requests_bid_on", "win_failures")}
                seconds[round(start["start_micros"] / 1e6) + int(row["second"])].update(counts)
    spans: dict[str, set[int]] = defaultdict(set)
    times: Counter[str] = Counter()
    quiet = set(seconds)
    for line in (line for line in log if line["what"] in ("task", "fault") and not line.get("for_heap")):
        name = line["kind"] if line["what"] == "task" else f"fault: {line['kind']}"
        spans[name] |= set(range(int(line["start"]), int(line["time"]) + 1))
        times[name] += 1
    for line in (line for line in log if "start" in line):
        quiet -= set(range(int(line["start"]), int(line["time"]) + 3))
    print("\n| During | Times | Requests | Without a bid | Win notices that failed |\n|---|---|---|---|---|")
    for name, span in [("quiet seconds", quiet), *sorted(spans.items())]:
        sums = sum((seconds[second] for second in span), Counter[str]())
        missed = 1 - sums["requests_bid_on"] / max(1, sums["requests"])
        print(f"| {name} | {times[name] or ''} | {sums['requests']:,} | {missed:.3%} | {sums['win_failures']:,} |")


def main(folder: Path) -> int:
    log = [json.loads(line) for line in (folder / "log.jsonl").read_text().splitlines()]
    start = next(line for line in log if line["what"] == "start")
    failures = print_samples(log, start)
    print_tasks(folder, log)
    done = Counter(line["step"] for line in log if line["what"] == "done")
    print(f"\nDone: {', '.join(f'{step} {times}' for step, times in sorted(done.items()))}\n")
    print((folder / "audit.txt").read_text())
    failures += [f"{chore} never succeeded" for chore in start["chores"] if not done[chore]]
    failures += [line["text"] for line in log if line["what"] == "mishap"]
    print("\n".join(f"FAILED: {failure}" for failure in failures) or "Passed.")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
