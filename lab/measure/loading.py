"""Puts the same load on servers in turn, with slices.c, and reads their threads' clocks."""

import argparse
import gzip
import os
import random
import re
import struct
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import builds
import inputs

REQUESTS = 50_000
SLICE_MILLIS = 25
LAST_ROUNDS = 100
COMPILERS = ("C1 Compiler", "C2 Compiler")


class Server(NamedTuple):
    name: str
    port: int
    paths: dict[str, str]
    pids: dict[str, int]
    request_thread: int


class Round(NamedTuple):
    answers: int
    bids: int
    errors: int
    nanos: int


class Thread(NamedTuple):
    name: str
    nanos: int


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("builds", nargs="+", metavar="BUILD", help=builds.BUILD_HELP)
    add("--cpu", type=int, required=True, help="the processor for every request thread")
    add("--workload", default="default", help="default, field or a file, as in bench")
    add("--samples", type=Path, metavar="DIR", help="sends this folder's .json files, in random order")
    add("--request-bytes", type=int, default=0, metavar="N", help="pads each request to about this size")
    add("--tmax", type=int, metavar="MS", help="replaces each request's own")
    add("--https", action="store_true")
    add("--gzip", action="store_true")
    add("--rate", type=int, help="requests a second in a slice; by default, about half of what a thread can serve")
    add("--win-share", type=float, help="of bids; by default 0.055, or 0.35 on field. -1 sends no notices at all")
    add("--connections", type=int, default=256)
    add("--seed", type=int, default=random.randrange(1 << 30))
    add("--warm-up", type=int, default=18, metavar="SECONDS")
    add("--seconds", type=int, default=40, help="how long to measure")


def threads(pid: int) -> dict[int, Thread]:
    found = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            nanos = int((task / "schedstat").read_text().split()[0])
            found[int(task.name)] = Thread((task / "comm").read_text().strip(), nanos)
        except (FileNotFoundError, ProcessLookupError):
            continue  # It has just ended.
    return found


def compile_c(source: Path, folder: Path) -> Path:
    libraries = "-pthread -ldeflate -lssl -lcrypto -lm".split()
    subprocess.run(["cc", "-O2", "-o", folder / source.stem, source, *libraries], check=True)
    return folder / source.stem


class Load:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options = options
        self.folder = folder
        self.builds: list[builds.Build] = []
        self.program = compile_c(Path(__file__).with_name("slices.c"), folder)
        field = options.workload == "field"
        dearer = sum([options.https or options.gzip, options.request_bytes > 4000, 2 * field])
        self.rate = options.rate or 24_000 // (1 + dearer)
        self.win_share = (0.35 if field else 0.055) if options.win_share is None else options.win_share
        requests = list(
            inputs.generate(folder, options.workload, options.seed, REQUESTS, options.request_bytes, options.builds)
        )
        if options.samples:
            samples = list(inputs.read_samples(options.samples).values())
            drawn = random.Random(options.seed).choices(samples, k=len(requests))
            requests = [inputs.Request(request.exchange, body) for request, body in zip(requests, drawn)]
            inputs.add_campaign_for_samples(folder)
        with (folder / "requests").open("wb") as out:
            for exchange, plain in requests:
                if options.tmax:
                    plain = re.sub(rb'"tmax":\d+', b'"tmax":%d' % options.tmax, plain)
                body = gzip.compress(plain, 6) if options.gzip else plain
                out.write(struct.pack("=i?", len(body), exchange == "final-losses") + body)

    def play(self, servers: list[Server], seconds: float, share_of_rate: float = 1) -> Iterator[list[Round]]:
        """Yields each round as it ends."""
        rounds = max(1, int(1000 * seconds / SLICE_MILLIS / len(servers)))
        wire = ("tls," if self.options.https else "") + ("gzip" if self.options.gzip else "")
        words = [self.program, self.folder / "requests", self.rate * share_of_rate, SLICE_MILLIS, rounds]
        words += [self.win_share, wire, self.options.connections]
        for server in servers:
            clock = f"/proc/{server.pids['bidder']}/task/{server.request_thread}/schedstat"
            words += [server.port, server.paths["default"], server.paths["final-losses"], clock]
        with subprocess.Popen([str(word) for word in words], stdout=subprocess.PIPE) as process:
            assert process.stdout
            for lines in zip(*[process.stdout] * len(servers)):
                yield [Round(*map(int, line.split())) for line in lines]
        if process.returncode:
            raise SystemExit("the load failed")

    def warm(self, server: Server, seconds: float) -> tuple[Server, float]:
        """Pins its request thread, which is the one that worked most. Also returns its share of bids."""
        pid = server.pids["bidder"]
        list(self.play([server], seconds / 6, 0.1))
        before = threads(pid)
        rounds = [of_all[0] for of_all in self.play([server], seconds * 5 / 6)]
        work = {
            tid: thread.nanos - before[tid].nanos
            for tid, thread in threads(pid).items()
            if tid in before and not thread.name.startswith(COMPILERS)
        }
        busiest = max(work, key=work.__getitem__)
        os.sched_setaffinity(busiest, {self.options.cpu})
        last = rounds[-LAST_ROUNDS:]
        return server._replace(request_thread=busiest), sum(r.bids for r in last) / sum(r.answers for r in last)


@contextmanager
def warm_bidders(options: argparse.Namespace, java_options: str = "") -> Iterator[tuple[Load, list[Server], float]]:
    """Yields the load, a bidder of each build, and the first one's share of bids."""
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {options.cpu})
    with tempfile.TemporaryDirectory(prefix="tamberlane-measure-") as name:
        folder = Path(name)
        print(f"Starting the builds, with seed {options.seed}", file=sys.stderr)
        load = Load(options, folder)
        with builds.running(options.builds, folder, options.https, java_options) as started:
            load.builds = started
            print(f"Warming them for {options.warm_up} s at {load.rate:,} requests a second", file=sys.stderr)
            cold = [Server(build.name, build.port, build.paths, build.pids, build.pids["bidder"]) for build in started]
            with ThreadPoolExecutor() as pool:
                warmed = list(pool.map(lambda server: load.warm(server, options.warm_up), cold))
            yield load, [server for server, _ in warmed], warmed[0][1]
