"""Prints where a run's time went: to computing, the kernel, the disk or waiting, and why the slowest were slow."""

import json
from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from report import ROLES, Run

KINDS_OF_TIME = {
    "computing": ("user", "nice"),
    "kernel": ("system", "irq", "softirq"),
    "waiting for the disk": ("iowait",),
    "withheld by the host": ("steal",),
    "idle": ("idle",),
}
SHOWN = 3


def shares(times: Mapping[str, float]) -> str:
    seconds = {kind: sum(times[name] for name in names) for kind, names in KINDS_OF_TIME.items()}
    return ", ".join(f"{kind} {part / sum(seconds.values()):.0%}" for kind, part in seconds.items())


def print_start(folders: list[Path]) -> None:
    starts = {folder.name: json.loads(file.read_text()) for folder in folders for file in folder.glob("ready.json")}
    if not starts:
        return
    ready = sorted(seconds for start in starts.values() for seconds in start["seconds"])
    half, most, last = (ready[int(share * (len(ready) - 1))] for share in (0.5, 0.9, 1))
    print(
        f"Of {len(ready)} bidders, half were ready after {half:.1f} s, 90% after {most:.1f} and all after {last:.1f}."
    )
    hosts = sorted(starts, key=lambda host: float(max(starts[host]["seconds"])))
    for label, host in [("median", hosts[len(hosts) // 2]), *(("slow", host) for host in hosts[-SHOWN:])]:
        print(f"  {label} machine {host}, {max(starts[host]['seconds']):.1f} s: {shares(starts[host]['machine'])}")


@dataclass(frozen=True)
class Host:
    name: str
    run: Run
    span: range

    @property
    def role(self) -> str:
        return "+".join(role for role in ROLES if self.run.samples[self.span.stop, role]["nodes"]) or "load"

    @property
    def times(self) -> dict[str, float]:
        names = list(self.run.samples[self.span.stop, "machine"])
        return {name: self.run.rate("machine", name, self.span) for name in names}

    @property
    def p99_millis(self) -> float:
        return median(self.run.column("p99_ms", self.span))

    @property
    def requests(self) -> float:
        return sum(self.run.column("requests", self.span)) / len(self.span)


def print_span(folders: list[Path], span: range) -> None:
    hosts = [Host(folder.name, Run([folder]), span) for folder in folders]
    by_role = defaultdict(list)
    for host in hosts:
        by_role[host.role].append(host)
    for role, alike in by_role.items():
        times: Counter[str] = sum((Counter(host.times) for host in alike), Counter())
        print(f"{len(alike)} {role} machines: {shares(times)}; disks busy {times['disk'] / len(alike):.0%}")
    run = Run(folders)
    for role in ROLES:
        print_threads(run, role, span)
    print_slowest([host for host in hosts if host.requests and "bidder" in host.role])


def print_threads(run: Run, role: str, span: range) -> None:
    last = run.samples[span.stop, role]
    cores = {name: run.rate(role, name, span) for name in list(last) if name.startswith("thread ")}
    for name in sorted(cores, key=lambda name: -cores[name])[:SHOWN]:
        count = max(1, last[f"count {name}"])
        busy = cores[name] / count
        kernel, queued = (run.rate(role, f"{kind} {name}", span) / count for kind in ("kernel", "queued"))
        print(
            f"  a {role}'s {name}: computing {busy - kernel:.1%}, kernel {kernel:.1%},"
            f" waiting for a processor {queued:.1%}, asleep {1 - busy - queued:.1%}"
        )


def print_slowest(hosts: list[Host]) -> None:
    if not hosts:
        return
    hosts.sort(key=lambda host: host.p99_millis)
    marks = [("median", hosts[len(hosts) // 2]), ("90%", hosts[int(0.9 * (len(hosts) - 1))])]
    for label, host in marks + [("slow", host) for host in hosts[-SHOWN:]]:
        print(
            f"  {label} machine {host.name}: p99 {host.p99_millis:.1f} ms at {host.requests:,.0f} requests/s;"
            f" {shares(host.times)}"
        )
