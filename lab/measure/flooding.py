"""Loads one bidder at a set rate whether or not it keeps up, with flood.c."""

import os
import subprocess
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

from builds import Build
from loading import Load, Server, compile_c, threads

FEW_CONNECTIONS = 128


class Tally(NamedTuple):
    offered: int
    held_back: int
    timely: int
    bids: int
    late: int
    late_bids: int
    dials: int
    wins: int
    p99_micros: int


class Step(NamedTuple):
    rate: float
    settling: float
    seconds: float
    connections: int


Floods = list["subprocess.Popen[str]"]


class Flooded:
    def __init__(self, load: Load, server: Server, build: Build) -> None:
        self.options, self.server, self.build = load.options, server, build
        self.totals: Counter[str] = Counter()
        self.command = [str(compile_c(Path(__file__).with_name("flood.c"), load.folder)), str(load.folder / "requests")]

    @contextmanager
    def floods(self, *connections: int) -> Iterator[Floods]:
        """Each has a processor of its own, and has dialled so many connections."""
        words = {"https": "tls", "gzip": "gzip", "redial": "redial", "mixed": "mixed"}
        manner = ",".join(word for option, word in words.items() if getattr(self.options, option))
        paths = self.build.paths
        command = [*self.command, str(self.build.port), paths["default"], paths["final-losses"], manner]
        with ExitStack() as stack:
            pipe = subprocess.PIPE
            pair = [stack.enter_context(subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)) for _ in "ab"]
            for flood, processor in zip(pair, os.sched_getaffinity(0)):
                os.sched_setaffinity(flood.pid, {processor})
            self.play(pair, *(Step(0, 0, 0.1, count) for count in connections))
            yield pair

    def play(self, floods: Floods, *steps: Step) -> Tally:
        for flood, step in zip(floods, steps):
            print(*step, file=flood.stdin, flush=True)
        tallies = [Tally(*map(int, flood.stdout.readline().split())) for flood in floods if flood.stdout]
        tally = Tally(*map(sum, zip(*tallies)))._replace(p99_micros=max(each.p99_micros for each in tallies))
        self.totals.update(wins=tally.wins, late_bids=tally.late_bids, bids=tally.bids)
        return tally

    def shed(self) -> float:
        return self.build.metric("tamberlane_bidder_no_bids_total", 'reason="overload"')

    def capacity(self) -> Tally:
        """What it serves in full in a second of its own CPU."""
        with self.floods(*2 * [FEW_CONNECTIONS // 2]) as floods:
            shed, before = self.shed(), self.thread_seconds()
            got = self.play(floods, *2 * [Step(200_000, 0, 0.7, FEW_CONNECTIONS // 2)])
            seconds, shed = self.thread_seconds() - before, self.shed() - shed
        return got._replace(timely=int((got.timely - shed) / seconds), bids=int(got.bids / seconds))

    def thread_seconds(self) -> float:
        return sum(each.nanos for each in threads(self.build.pids["bidder"]).values() if each.name == "http") / 1e9
