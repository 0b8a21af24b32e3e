"""Prints a run's figures from the output folders of all its machines."""

import csv
import gzip
import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import median

from packets import STEPS_PER_MILLISECOND
from sampling import INTERVAL_SECONDS

ROLES = ("bidder", "broker", "ledger", "profiles")
SHED = ("no_bids_total{reason=overload}", "no_bids_total{reason=deadline}")
ANSWERS = "request_seconds_bucket{le=+Inf}"
COLUMNS = (
    "second  requests/s  missed%  shed%  bid%  p99 ms: median worst  inside p99 max  over 15 ms%"
    "  wins/s  acked/s  failed/s  win p99  spool MB  cores: bidder broker ledger profiles  steal"
)

Sums = dict[str, float]


class Run:
    def __init__(self, folders: list[Path]):
        # By second: every generator's row, each role's sums, and the counts of answers by their time inside.
        self.rows: dict[int, list[Sums]] = defaultdict(list)
        self.samples: dict[tuple[int, str], Sums] = defaultdict(lambda: defaultdict(float))
        self.inside: dict[int, Counter[int]] = defaultdict(Counter)
        self.slowest_bid_steps = 0
        # By second, over all bidders: the requests, and the no-bids by their reason.
        self.answers: dict[int, Sums] = defaultdict(lambda: defaultdict(float))
        self.cut_seconds: list[float] = []
        for folder in folders:
            self.read(folder)

    def read(self, folder: Path) -> None:
        for file in folder.glob("seconds-*.csv"):
            for row in csv.DictReader(file.read_text().splitlines()):
                self.rows[int(row["second"])].append({name: float(value) for name, value in row.items()})
        for file in folder.glob("samples.jsonl.gz"):
            for sample in map(json.loads, gzip.decompress(file.read_bytes()).splitlines()):
                second = sample.pop("second")
                for role, sums in sample.items():
                    for name, value in sums.items():
                        self.samples[second, role][name] += value
        for file in folder.glob("metrics.jsonl.gz"):
            self.read_answers(file)
        for file in folder.glob("events.json.gz"):
            edits = (
                event for event in json.loads(gzip.decompress(file.read_bytes()))["all"] if event["event"] == "Edit"
            )
            self.cut_seconds = [(edit["acknowledged"] - edit["firstSent"]) / 1e9 for edit in edits]
        for file in folder.glob("packets.json.gz"):
            start = int((folder / "start").read_text())
            for key, count in json.loads(gzip.decompress(file.read_bytes())).items():
                second, step, is_bid = map(int, key.split())
                self.slowest_bid_steps = max(self.slowest_bid_steps, step * is_bid)
                self.inside[second - start][step] += count

    def read_answers(self, file: Path) -> None:
        totals: dict[tuple[str, str], float] = defaultdict(float)
        for line in map(json.loads, gzip.decompress(file.read_bytes()).splitlines()):
            for name, total in line["changed"].items():
                if name == ANSWERS or name.startswith("no_bids_total"):
                    self.answers[line["second"] - 1][name] += total - totals[line["node"], name]
                    totals[line["node"], name] = total

    def rate(self, role: str, name: str, span: range) -> float:
        return (self.samples[span.stop, role][name] - self.samples[span.start, role][name]) / len(span)

    def column(self, name: str, span: range) -> list[float]:
        return [row[name] for second in span for row in self.rows[second]]

    def inside_millis(self, span: range, shares: Iterable[float]) -> list[float]:
        steps = sorted(sum((self.inside[second] for second in span), Counter()).elements()) or [-1]
        return [(steps[int(share * (len(steps) - 1))] + 1) / STEPS_PER_MILLISECOND for share in shares]

    def line(self, span: range) -> str:
        def rate(name: str) -> float:
            return sum(self.column(name, span)) / len(span)

        requests = max(1, rate("requests"))
        missed = (rate("requests") - rate("on_time")) / requests
        shed = sum(self.rate("bidder", name, span) for name in SHED) / requests if rate("requests") else 0
        p99s = self.column("p99_ms", span) or [0]
        inside_p99, inside_max = self.inside_millis(span, (0.99, 1))
        answers, quick = (self.rate("bidder", f"request_seconds_bucket{{le={le}}}", span) for le in ("+Inf", 0.015))
        bidder, broker, ledger, profiles = (self.rate(role, "cpu", span) for role in ROLES)
        return (
            f"{span.start:6} {requests:11,.0f} {100 * missed:8.3f} {100 * shed:6.3f}"
            f" {100 * rate('requests_bid_on') / requests:5.1f} {median(p99s):15.1f} {max(p99s):5.0f}"
            f" {inside_p99:11.1f} {inside_max:3.0f} {100 * (answers - quick) / max(1, answers):12.3f}"
            f" {rate('wins'):7,.0f}"
            f" {self.rate('bidder', 'notices_total{kind=win,outcome=saved}', span):8,.0f} {rate('win_failures'):9,.0f}"
            f" {median(self.column('win_p99_ms', span) or [0]):8.0f}"
            f" {self.samples[span.stop, 'bidder']['spool_bytes'] / 1e6:9.0f}"
            f" {bidder:14.1f} {broker:6.2f} {ledger:6.2f} {profiles:8.2f} {self.rate('machine', 'steal', span):6.1f}"
        )

    def print_timeline(self) -> None:
        print(COLUMNS)
        for second in range(0, max(second for second, _ in self.samples), INTERVAL_SECONDS):
            print(self.line(range(second, second + INTERVAL_SECONDS)))
        print(f"The slowest bid inside a bidder's machine took {self.slowest_bid_steps / STEPS_PER_MILLISECOND} ms.")

    def print_worst(self) -> None:
        seconds = {second: counts for second, counts in self.answers.items() if second >= 0 and counts[ANSWERS]}
        for name in sorted({name for counts in seconds.values() for name in counts} - {ANSWERS}):
            share, second = max((counts[name] / counts[ANSWERS], second) for second, counts in seconds.items())
            total = sum(counts[name] for counts in seconds.values())
            print(f"{name}: {total:,.0f}, and at most {share:.3%} of requests, in second {second}.")
        if cuts := self.cut_seconds:
            print(f"The slowest of {len(cuts)} cuts was acknowledged {max(cuts):.2f} s after its first attempt.")

    def print_span(self, span: range) -> None:
        print(f"\nFrom second {span.start} to {span.stop}:\n{self.line(span)}")
        percentiles = (median(self.column(name, span)) for name in ("p50_ms", "p99_ms", "p999_ms"))
        print("p50, p99 and p99.9 in ms, of the median generator and second: %.1f, %.1f, %.1f" % tuple(percentiles))
        print(
            "The same inside the bidders' machines: %.1f, %.1f, %.1f" % (*self.inside_millis(span, (0.5, 0.99, 0.999)),)
        )
        for role in ROLES:
            last = self.samples[span.stop, role]
            cores, kernel = self.rate(role, "cpu", span), self.rate(role, "kernel", span)
            megabytes = last["megabytes"] / max(1, last["nodes"])
            print(
                f"{role}: {last['nodes']:.0f} nodes, {cores:.2f} cores ({kernel:.2f} kernel), {megabytes:.0f} MB each"
            )
            rates = {name: self.rate(role, name, span) for name in list(last)}
            threads = [name for name in sorted(rates, key=lambda name: -rates[name]) if name.startswith("thread ")]
            print("  " + ", ".join(f"{name.removeprefix('thread ')} {rates[name]:.2f}" for name in threads[:8]))
            counters = [name for name in rates if ("_total" in name or "win_log_bytes" in name) and rates[name] > 0]
            print("  " + ", ".join(f"{name} {rates[name]:,.0f}/s" for name in counters))
