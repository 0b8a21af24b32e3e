"""What the finds of pacing and of large groups share: a small fleet, and an exchange that sends steady streams of
requests.
"""

import asyncio
import json
import os
import random
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from urllib.parse import urlsplit

from lib.check import Json
from lib.client import path_and_query
from lib.cluster import Cluster, local_cluster

CONTROL = "--control" in sys.argv
MOST_TRAFFIC_S = 600


@contextmanager
def fleet(
    *options: str,
    regions: int = 1,
    bidders: int = 1,
    rtt: str = "0",
    window_s: int = 300,
    exchanges: Sequence[Json] = (),
) -> Iterator[Cluster]:
    os.environ["TAMBERLANE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        json.dump(list(exchanges), file)
        file.flush()
        more = ("--exchanges", file.name) if exchanges else ()
        with local_cluster(regions, bidders, rtt, window_s, ["--bidder-threads", "1", *options, *more]) as cluster:
            yield cluster


def in_seconds(seconds: float) -> str:
    return (datetime.now(UTC) + timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%SZ")


@dataclass
class Stream:
    """So many requests a second for these campaigns in turn. A bid wins by chance, at a share of its price."""

    names: Sequence[str]
    rate: float
    wins: float | Callable[[float], float] = 1.0
    imp: Json = field(default_factory=dict)
    price_share: float = 1.0
    delay_s: float = 0.0
    tells_losses: bool = False
    exchange: str = "default"
    bidders: Sequence[str] = ()
    tag: str = ""
    on: bool = True
    most: float = float("inf")


@dataclass
class Asked:
    at: float
    bidder: str
    tag: str
    cpm: float | None = None
    won: bool = False


class Traffic:
    """Keeps, for each campaign, every request and what came of it. Wins are repeated until they are acknowledged."""

    def __init__(self, cluster: Cluster) -> None:
        self.asked: dict[str, list[Asked]] = defaultdict(list)
        self.unacknowledged = 0
        self._urls = {node["name"]: node["bid_urls"] for node in cluster.settings["nodes"] if node["role"] == "bidder"}
        self.live = list(self._urls)
        self._idle: dict[str, list] = defaultdict(list)
        self._tasks: set[asyncio.Task] = set()
        self._in_flight = 0
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def start(self, *streams: Stream) -> None:
        for stream in streams:
            self._loop.call_soon_threadsafe(self._spawn, self._run(stream))

    def bids(self, name: str, since: float = 0, until: float = float("inf"), tag: str | None = None) -> list[Asked]:
        return [a for a in self.requests(name, since, until, tag) if a.cpm is not None]

    def requests(self, name: str, since: float = 0, until: float = float("inf"), tag: str | None = None) -> list[Asked]:
        return [a for a in list(self.asked[name]) if since <= a.at < until and tag in (None, a.tag)]

    def longest_gap(self, name: str, since: float, until: float, tag: str | None = None) -> float:
        times = sorted([since, *(a.at for a in self.bids(name, since, until, tag)), until])
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    def _spawn(self, work) -> None:
        task = self._loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _run(self, stream: Stream) -> None:
        began, turn = time.monotonic(), 0
        while stream.on and turn < stream.most and time.monotonic() - began < MOST_TRAFFIC_S:
            await asyncio.sleep(max(0.002, began + turn / stream.rate - time.monotonic()))
            while turn < stream.most and began + turn / stream.rate <= time.monotonic():
                if self._in_flight < 200:
                    self._in_flight += 1
                    self._spawn(self._auction(stream, stream.names[turn % len(stream.names)]))
                turn += 1

    async def _auction(self, stream: Stream, name: str) -> None:
        bidder = random.choice(stream.bidders or self.live)
        imp = {"id": "1", "banner": {"w": 300, "h": 250}} | stream.imp
        body = {"id": f"{random.getrandbits(96):x}", "tmax": 1000, "imp": [imp], "site": {"domain": f"{name}.example"}}
        url, asked = self._urls[bidder][stream.exchange], Asked(time.monotonic(), bidder, stream.tag)
        status, answer = await self._call(url, path_and_query(url), json.dumps(body).encode())
        self._in_flight -= 1
        self.asked[name].append(asked)
        if status != 200:
            return
        bid = json.loads(answer)["seatbid"][0]["bid"][0]
        asked.cpm = float(bid["price"])
        asked.won = random.random() < (stream.wins(asked.cpm) if callable(stream.wins) else stream.wins)
        if not asked.won and not stream.tells_losses:
            return
        notice = bid["burl" if asked.won else "lurl"].replace("${AUCTION_LOSS}", "102")
        notice = notice.replace("${AUCTION_PRICE}", f"{asked.cpm * stream.price_share:.6f}")
        notice = notice.replace("${AUCTION_MULTIPLIER}", str(stream.imp.get("qty", {}).get("multiplier", "")))
        self.unacknowledged += 1
        await asyncio.sleep(stream.delay_s)
        for _ in range(200):
            status, _ = await self._call(self._urls[random.choice(self.live)]["default"], path_and_query(notice), None)
            if status not in (0, 503):
                break
            await asyncio.sleep(0.5)
        self.unacknowledged -= status == 204

    async def _call(self, url: str, path: str, body: bytes | None) -> tuple[int, bytes]:
        address, writer = urlsplit(url), None
        assert address.hostname in ("127.0.0.1", "localhost")
        head = f"{'GET' if body is None else 'POST'} {path} HTTP/1.1\r\nHost: {address.netloc}\r\n"
        head += "" if body is None else f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n"
        try:
            async with asyncio.timeout(8):
                idle = self._idle[address.netloc]
                reader, writer = idle.pop() if idle else await asyncio.open_connection(address.hostname, address.port)
                writer.write(head.encode() + b"\r\n" + (body or b""))
                lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")
                fields = dict(line.split(": ", 1) for line in lines[1:] if ": " in line)
                answer = await reader.readexactly(int(fields.get("content-length", 0)))
            writer.close() if fields.get("connection") == "close" else idle.append((reader, writer))
            return int(lines[0][9:12]), answer
        except (OSError, EOFError, TimeoutError):
            if writer:
                writer.close()
            return 0, b""
