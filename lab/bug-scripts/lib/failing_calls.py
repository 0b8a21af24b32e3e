"""Has each kind of file operation fail once in a node's data folder. See failing_calls.c."""

import argparse
from pathlib import Path

from lib.check import LIB, command
from lib.fleet import Fleet, Node

CALLS = "open,list,stat,read,write,sync,truncate,rename,link,delete,mkdir"


class FailingCalls:
    """`--calls` names the operations, and `--depth N` fails each of the first N of a kind. The control fails none."""

    def __init__(self, fleet: Fleet) -> None:
        parser = argparse.ArgumentParser()
        parser.add_argument("--calls", default=CALLS)
        parser.add_argument("--depth", default="1")
        parser.add_argument("--control", dest="calls", action="store_const", const="")
        self.options = parser.parse_args()
        self.fleet, self.library = fleet, fleet.dir / "failing.so"
        command("gcc", "-shared", "-fPIC", "-o", self.library, LIB / "failing_calls.c", "-ldl")

    def record(self, node: Node) -> Path:
        return self.fleet.dir / f"{node.name}.failed"

    def environment(self, node: Node) -> dict[str, str]:
        return {
            "LD_PRELOAD": str(self.library),
            "FAILING_FOLDER": str(self.fleet.data(node)),
            "FAILING_RECORD": str(self.record(node)),
            "FAILING_CALLS": self.options.calls,
            "FAILING_DEPTH": self.options.depth,
        }

    def so_far(self) -> list[str]:
        files = filter(Path.exists, map(self.record, self.fleet.nodes))
        return [line for file in files for line in file.read_text().splitlines()]
