"""Reads a machine's nodes every few seconds: their processor time by thread, their memory and their metrics."""

import gzip
import json
import os
import re
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

from machine import Machine
from plan import Node

INTERVAL_SECONDS = 10
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
MACHINE_TIMES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC = re.compile(r"^tamberlane_(?:ledger|broker|bidder)_(\S+) (\S+)$", re.MULTILINE)
EXCHANGE_LABEL = re.compile(r'exchange="[^"]*",?')


class Sampler:
    def __init__(self, machine: Machine):
        self.machine = machine

    def run(self, start: int, seconds: int) -> None:
        """Writes a line for each reading, with the sums over this machine's nodes of each role."""
        with gzip.open(self.machine.out / "samples.jsonl.gz", "wt") as samples:
            for second in range(0, seconds + 1, INTERVAL_SECONDS):
                time.sleep(max(0, start + second - time.time()))
                sums: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float), machine=machine_times())
                # Times come first, since reading the metrics can take long.
                for read in self.usage, self.metrics:
                    for node in self.machine.nodes():
                        try:
                            for name, value in read(node).items():
                                sums[node.role][name] += value
                        except OSError:
                            sums[node.role]["unread"] += 1
                print(json.dumps({"second": second, **sums}), file=samples, flush=True)

    def usage(self, node: Node) -> dict[str, float]:
        process = Path(f"/proc/{self.machine.pid(node.name)}")
        _, user, kernel = times(process)
        resident_pages = int((process / "statm").read_text().split()[1])
        usage = {"nodes": 1, "cpu": user + kernel, "kernel": kernel, "megabytes": resident_pages * 4096 / 1e6}
        for thread in (process / "task").iterdir():
            if thread.exists():
                name, user, kernel = times(thread)
                key = "thread " + re.sub(r"[-#\d]+$|@.*", "", name)
                usage[key] = usage.get(key, 0) + user + kernel
        return usage

    @staticmethod
    def metrics(node: Node) -> dict[str, float]:
        with urllib.request.urlopen(f"http://127.0.0.1:{node.status_port}/metrics", timeout=3) as answer:
            text = answer.read().decode()
        metrics: dict[str, float] = {}
        for name, value in METRIC.findall(text):
            key = EXCHANGE_LABEL.sub("", name).replace('"', "")
            metrics[key] = metrics.get(key, 0) + float(value)
        return metrics


def times(folder: Path) -> tuple[str, float, float]:
    """A process's or thread's name, and its seconds in user and kernel mode."""
    name, _, rest = (folder / "stat").read_text().partition("(")[2].rpartition(")")
    fields = rest.split()
    return name, int(fields[11]) / TICKS_PER_SECOND, int(fields[12]) / TICKS_PER_SECOND


def machine_times() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {name: int(count) / TICKS_PER_SECOND for name, count in zip(MACHINE_TIMES, ticks)}
