"""Reads a machine's nodes: their metrics every second, and their memory and processor time by thread every ten."""

import gzip
import json
import os
import re
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from machine import Machine
from plan import Node

INTERVAL_SECONDS = 10
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
MACHINE_TIMES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC = re.compile(r"^tamberlane_(?:ledger|broker|bidder|profiles)_(\S+) (\S+)$", re.MULTILINE)
EXCHANGE_LABEL = re.compile(r'exchange="[^"]*",?')


class Sampler:
    def __init__(self, machine: Machine):
        self.machine = machine

    def run(self, start: int, seconds: int) -> None:
        """Writes each node's changed metrics to one file, and the sums over the nodes of each role to another."""
        out = self.machine.out
        with gzip.open(out / "samples.jsonl.gz", "wt") as samples, gzip.open(out / "metrics.jsonl.gz", "wt") as changes:
            last: dict[Node, dict[str, float]] = defaultdict(dict)
            for second in range(seconds + 1):
                time.sleep(max(0, start + second - time.time()))
                is_summed = second % INTERVAL_SECONDS == 0
                sums: dict[str, Counter[str]] = defaultdict(Counter, machine=Counter(machine_times()))
                # Times come first, since reading the metrics can take long.
                for node in self.machine.nodes() if is_summed else []:
                    sums[node.role].update(or_unread(self.usage, node))
                for node in self.machine.nodes():
                    metrics = or_unread(self.metrics, node)
                    sums[node.role].update(metrics)
                    metrics |= {f"machine {name}": value for name, value in sums["machine"].items()}
                    changed = dict(metrics.items() - last[node].items())
                    last[node] = metrics
                    line = {"second": second, "read_at": time.time() - start, "node": node.name, "changed": changed}
                    print(json.dumps(line, sort_keys=True), file=changes)
                if is_summed:
                    print(json.dumps({"second": second, **sums}), file=samples, flush=True)

    def usage(self, node: Node) -> dict[str, float]:
        process = Path(f"/proc/{self.machine.pid(node.name)}")
        _, user, kernel = times(process)
        resident_pages = int((process / "statm").read_text().split()[1])
        usage = Counter({"nodes": 1, "cpu": user + kernel, "kernel": kernel, "megabytes": resident_pages * 4096 / 1e6})
        for thread in (process / "task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                name, user, kernel = times(thread)
                key = "thread " + re.sub(r"[-#\d]+$|@.*", "", name)
                queued = int((thread / "schedstat").read_text().split()[1]) / 1e9
                usage.update({key: user + kernel, f"kernel {key}": kernel, f"queued {key}": queued, f"count {key}": 1})
        return dict(usage)

    @staticmethod
    def metrics(node: Node) -> dict[str, float]:
        with urllib.request.urlopen(f"http://127.0.0.1:{node.status_port}/metrics", timeout=3) as answer:
            text = answer.read().decode()
        metrics: dict[str, float] = {}
        for name, value in METRIC.findall(text):
            key = EXCHANGE_LABEL.sub("", name).replace('"', "")
            metrics[key] = metrics.get(key, 0) + float(value)
        return metrics


def or_unread(read: Callable[[Node], dict[str, float]], node: Node) -> dict[str, float]:
    try:
        return read(node)
    except OSError:
        return {"unread": 1}


def times(folder: Path) -> tuple[str, float, float]:
    """A process's or thread's name, and its seconds in user and kernel mode."""
    name, _, rest = (folder / "stat").read_text().partition("(")[2].rpartition(")")
    fields = rest.split()
    return name, int(fields[11]) / TICKS_PER_SECOND, int(fields[12]) / TICKS_PER_SECOND


def machine_times() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    processors = {name: int(count) / TICKS_PER_SECOND for name, count in zip(MACHINE_TIMES, ticks)}
    busiest_disk_millis = max(int(line.split()[12]) for line in Path("/proc/diskstats").read_text().splitlines())
    return processors | {"disk": busiest_disk_millis / 1000}
