"""Measures each node from outside."""

import os
import re
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from rig import Node, Rig


class Sampler:
    def __init__(self, rig: Rig) -> None:
        self.rig = rig
        self.jcmd = Path(subprocess.check_output([rig.home / "bin/find-jdk"], text=True).strip()) / "bin/jcmd"
        self.snapshots_seen: set[str] = set()
        (rig.out / "heaps").mkdir()

    def sample(self) -> None:
        for node in filter(self.rig.is_running, self.rig.nodes()):
            with suppress(OSError, KeyError):
                self.note(node, {**process(node), **self.disk(node)})
            self.time_snapshots(node)

    def note(self, node: Node, figures: dict[str, float]) -> None:
        self.rig.note("sample", node=node.name, role=node.role, figures=figures)

    def disk(self, node: Node) -> dict[str, float]:
        sizes: Counter[str] = Counter()
        folders = [*node.data.iterdir(), self.rig.dir / "auction-log" / node.name]
        for folder in filter(Path.is_dir, folders):
            kind = "auction-log" if folder.name == node.name else re.sub(r"-\d+$", "", folder.name)
            sizes[kind] += sum(file.stat().st_blocks * 512 for file in folder.rglob("*"))
        return {f"{kind}/ MB": size / 1e6 for kind, size in sizes.items()}

    def time_snapshots(self, node: Node) -> None:
        """A snapshot's file is made when its writing starts, and renamed once it has read back."""
        files = [str(file) for file in node.data.glob("log/*/sm/snapshot.*_*[0-9]")]
        if fresh := [file for file in files if file not in self.snapshots_seen]:
            self.snapshots_seen.update(fresh)
            times = subprocess.run(["stat", "-c", "%.6W %.6Z %s", *fresh], capture_output=True, text=True).stdout
            for made, renamed, size in (map(float, line.split()) for line in times.splitlines()):
                self.note(node, {"snapshot ms": (renamed - made) * 1e3, "snapshot MB": size / 1e6})

    def count_heaps(self) -> None:
        """This collects all garbage, which pauses the node. The counts of each class are kept, to trace a leak by."""
        for node in self.rig.nodes():
            start = time.time()
            command = [str(self.jcmd), "-J-XX:TieredStopAtLevel=1", str(node.pid), "GC.class_histogram"]
            classes = subprocess.check_output(command, text=True)
            self.rig.note("fault", kind="freeze", target=node.name, start=start, for_heap=True)
            (self.rig.out / f"heaps/{node.name}-{start:.0f}.txt").write_text(classes)
            self.note(node, {"heap MB": int(classes.split()[-1]) / 1e6})


def process(node: Node) -> dict[str, float]:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{node.pid}/status").read_text().splitlines())
    return {
        "resident MB": int(status["VmRSS"].split()[0]) * 1024 / 1e6,
        "threads": int(status["Threads"]),
        "open files": len(os.listdir(f"/proc/{node.pid}/fd")),
    }
