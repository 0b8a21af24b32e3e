"""What the finds at the limits of load share: a busy exchange with every kind of call, and a watch on the fleet."""

import asyncio
import json
import multiprocessing
import os
import random
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import lib.load
from lib.check import command, eventually, require
from lib.client import path_and_query
from lib.cluster import local_cluster
from lib.fixtures import banner, campaign
from lib.users import Redis

CONTROL = "--control" in sys.argv
lib.load.STREAM |= dict(path="", users=0, hotuser=0, losses=0, clicks=0)
CLICKABLE = banner(
    markup='<a href="https://acme.example">CLICKURL=${TAMBERLANE_CLICK_URL} CLICKID=${TAMBERLANE_CLICK_ID} </a>',
    click_url="https://acme.example/sale",
)


@contextmanager
def storm(cluster, most_requests=20_000_000, heap="2g"):
    """As `lib.load.load`. A stream with `get` floods those addresses, and one with `path` bids at that address."""
    java = Path(command("bin/find-jdk").stdout.strip(), "bin/java")
    argv = [java, f"-Xmx{heap}", "-XX:ActiveProcessorCount=3", Path(__file__).with_name("stress_Storm.java")]
    argv += [str(most_requests), str(cluster.settings["win_window_seconds"]), *(n.bid_url for n in cluster.bidders)]
    environment = {name: value for name, value in os.environ.items() if name != "LD_PRELOAD"}
    process = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment)
    try:
        load = lib.load.Load(cluster, process)
        load.counts()
        yield load
    finally:
        process.kill()


def exchange_path(cluster, name):
    return path_and_query(next(n for n in cluster.settings["nodes"] if n["role"] == "bidder")["bid_urls"][name])


def pin(node, cpus):
    """Moves every thread of a node to these processors."""
    command("taskset", "-a", "-p", "-c", ",".join(map(str, cpus)), str(node.process.pid))


@contextmanager
def redis():
    with tempfile.TemporaryDirectory() as folder, socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        server = Redis(Path(folder, "store"), free.getsockname()[1])
        free.close()
        try:
            server.start()
            yield server
        finally:
            server.kill()


@contextmanager
def fleet_with_busy_user(java, *options):
    """One bidder, 2,000 campaigns capped at 3 a day, and a user who has won thousands of times under those caps."""
    os.environ["TAMBERLANE_JAVA_OPTS"] = java
    options = ["--ledgers", "1", "--states-gdpr", "--bidder-threads", "2", *(options or ["--profiles"])]
    with local_cluster(1, 1, "0", options=options) as cluster, storm(cluster) as load:
        cluster.create([campaign(f"c{n}", frequency_caps=[{"impressions": 3, "per": "24h"}]) for n in range(2000)])
        load.stream("others", rate=7000, campaigns=2000, users=10**7, wins=0.02, links=420)
        time.sleep(10)
        load.stream("first", rate=1000, campaigns=2000, users=1, hotuser=1, links=10)
        require(eventually(lambda: load.counts().get("first_bids", 0) >= 4000, 40), "set-up: the user got too few bids")
        load.ask("stop", "first")
        time.sleep(3)
        yield cluster, load


def busy_user(load, rate):
    """Its requests are for that user, or with --control each for another. None wins."""
    load.stream("busy", rate=rate, campaigns=2000, users=10**7, hotuser=0 if CONTROL else 1, wins=0, links=rate // 16)


def share_with_bids(load, stream, seconds):
    before = load.counts()
    time.sleep(seconds)
    after = load.counts()
    gained = lambda name: after.get(f"{stream}_{name}", 0) - before.get(f"{stream}_{name}", 0)
    return gained("bids") / max(1, gained("asked"))


def _edit(url, token, paths, connections, stop, results):
    address, answers = urlsplit(url), Counter()

    async def one():
        reader, writer = await asyncio.open_connection(address.hostname, address.port)
        while not stop.value and time.monotonic() < end:
            body = json.dumps({"daily_budget": random.randrange(900_000, 1_000_000)})
            head = f"PATCH {random.choice(paths)} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
            writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
            answer = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", answer)[1]))
            answers[answer[9:12].decode()] += 1

    async def every():
        errors = await asyncio.gather(*(one() for _ in range(connections)), return_exceptions=True)
        answers.update(type(error).__name__ for error in errors if error)

    end = time.monotonic() + 120
    asyncio.run(every())
    results.put(answers)


@contextmanager
def editing(cluster, node, paths, connections):
    """Another process writes budgets meanwhile, one at a time on each connection. Its answers are then counted."""
    context, answers = multiprocessing.get_context("fork"), Counter()
    stop, results = context.RawValue("b", 0), context.Queue()
    arguments = (node.admin_url, cluster.settings["admin_token"], paths, connections, stop, results)
    process = context.Process(target=_edit, args=arguments, daemon=True)
    process.start()
    try:
        yield answers
        stop.value = 1
        answers.update(results.get(timeout=60))
    finally:
        process.kill()


def links_thread(node):
    """The seconds for which the thread that serves the node's links has run, and has waited for a processor."""
    for task in Path(f"/proc/{node.process.pid}/task").iterdir():
        with suppress(OSError):
            if (task / "comm").read_text().startswith("links-"):
                return [int(nanos) / 1e9 for nanos in (task / "schedstat").read_text().split()[:2]]
    return [0, 0]


def detail(call):
    return call.json()["detail"].split(";")[0] if call.status else "no answer"
