"""Drives stress_Load.java, a busy exchange with books of its own, and watches a cluster's metrics."""

import json
import os
import re
import subprocess
import threading
import time
import urllib.request
from contextlib import contextmanager, suppress
from pathlib import Path

from lib.check import LIB, command, eventually, require
from lib.cluster import NDJSON, json_lines
from lib.fixtures import campaign

STREAM = dict(first=0, campaigns=1, hot=0, qty=1, links=2)  # the requests
STREAM |= dict(wins=1, delay=200, correct=0, early="0", tail="", repeats=0, notify=(), retry=())  # their notices
BROKEN = ("doubled", "lost_acknowledged", "lost_spooled", "never_sent", "wrong_cost", "wrong_campaign", "spend_differs")


class Load:
    def __init__(self, cluster, process):
        self.cluster, self._process, self._lock, self._streams = cluster, process, threading.Lock(), set()

    def ask(self, *words):
        with self._lock:
            print(*words, file=self._process.stdin, flush=True)
            return json.loads(self._process.stdout.readline())

    def stream(self, name, **settings):
        """Starts or changes a stream of requests. `at`, `notify` and `retry` are places in `cluster.bidders`."""
        if name not in self._streams:
            settings = STREAM | {"at": range(len(self.cluster.bidders))} | settings
        self._streams.add(name)
        text = lambda value: ",".join(map(str, value)) if isinstance(value, (list, tuple, range)) else value
        self.ask("stream", name, *(f"{key}={text(value)}" for key, value in settings.items()))

    def stop(self):
        for name in self._streams:
            self.ask("stop", name)

    def counts(self):
        return self.ask("counts")

    def gaps(self):
        """For each stream, the most milliseconds in which one connection got only no-bids, since the last call."""
        return self.ask("gaps")

    def bids(self, first, count=1):
        """`at`: when the last request was sent that got a bid from these campaigns. `bid`: their bids, in dollars."""
        return self.ask("last", first, first + count)

    def check(self, node=None):
        return self.ask("check", (node or self.cluster.ledgers[0]).admin_url, self.cluster.settings["admin_token"])

    def drained(self, seconds):
        """Whether every notice got its answer and every spool emptied."""
        spooled = lambda: any(metrics(node).get("bidder_spool_bytes", 1) for node in self.cluster.bidders)
        return eventually(lambda: self.counts()["unanswered"] == 0 and not spooled(), seconds, 1)


@contextmanager
def load(cluster, most_requests=20_000_000, heap="3g"):
    java = Path(command("bin/find-jdk").stdout.strip(), "bin/java")
    argv = [java, f"-Xmx{heap}", "-XX:ActiveProcessorCount=4", LIB / "stress_Load.java"]
    argv += [str(most_requests), str(cluster.settings["win_window_seconds"]), *(n.bid_url for n in cluster.bidders)]
    process = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        yield Load(cluster, process)
    finally:
        process.kill()


def metrics(node, seconds=2):
    """Each metric with its labels, and its sum over them. Empty if the node does not answer."""
    found = {}
    with suppress(OSError), urllib.request.urlopen(node.url + "/metrics", timeout=seconds) as answer:
        for name, labels, value in re.findall(r"^(?:tamberlane_)?(\w+)(\{.*\})? (\S+)$", answer.read().decode(), re.M):
            found[name] = found.get(name, 0) + float(value)
            if labels:
                found[name + labels] = float(value)
    return found


def call(cluster, method, path, body=None, node=None, seconds=300):
    """An admin call with a long time-out. A list is sent as JSON Lines. Returns the status and the text."""
    kind = NDJSON if isinstance(body, list) else "application/json"
    data = json_lines(body) if isinstance(body, list) else body and json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {cluster.settings['admin_token']}", "Content-Type": kind}
    request = urllib.request.Request((node or cluster.ledgers[0]).admin_url + path, data, headers, method=method)
    try:
        with urllib.request.urlopen(request, timeout=seconds) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except Exception as error:
        return 0, repr(error)


def create(cluster, first, count, part=20_000, **fields):
    for start in range(first, first + count, part):
        rows = [campaign(f"c{n}", **fields) for n in range(start, min(start + part, first + count))]
        require(eventually(lambda: call(cluster, "POST", "/v1/campaigns", rows)[0] == 200, 60, 1), "cannot import")


def leader(cluster):
    return next((n for n in cluster.ledgers if metrics(n).get('ledger_leader{shard="0"}')), None)


@contextmanager
def java_options(options):
    """The nodes that are started in the block get these JVM options."""
    os.environ["TAMBERLANE_JAVA_OPTS"] = options
    try:
        yield
    finally:
        del os.environ["TAMBERLANE_JAVA_OPTS"]


@contextmanager
def watching(cluster, traffic=None, every_s=5):
    """Prints a line of figures at intervals, with the longest stall of this process as a probe of the machine."""
    done, stall, began = threading.Event(), [0.0], time.monotonic()

    def probe():
        while (before := time.monotonic()) and not done.wait(0.01):
            stall[0] = max(stall[0], time.monotonic() - before - 0.01)

    def report():
        before, since = {}, time.monotonic()
        while not done.wait(every_s):
            now, all_ = traffic.counts() if traffic else {}, {n: metrics(n, 1) for n in cluster.nodes}
            took, since = time.monotonic() - since, time.monotonic()
            each = lambda role, name, unit=1: "/".join(
                f"{m.get(name, 0) / unit:.0f}" if m else "X" for n, m in all_.items() if n.role == role
            )
            levels = ("unanswered", "ms")
            rates = {
                k: round((v - before.get(k, 0)) / took)
                for k, v in now.items()
                if k not in levels and v != before.get(k, 0)
            }
            reasons = {}
            for m in all_.values():
                for key, value in m.items():
                    if key.startswith("bidder_no_bids_total{"):
                        reason = key.split('reason="')[1][:-2]
                        reasons[reason] = reasons.get(reason, 0) + value
            why = {k: round((v - before.get(k, 0)) / took) for k, v in reasons.items() if v > before.get(k, 0)}
            heap = 'jvm_memory_pool_used_bytes{pool="G1 Old Gen"}'
            print(
                f"[{since - began:4.0f}] {rates} {why} wait={now.get('unanswered')} gaps={traffic and traffic.gaps()}"
                f" term={each('ledger', 'ledger_term')}"
                f" logKB={max(m.get('ledger_win_log_bytes', 0) for m in all_.values()) / 1e3:.0f}"
                f" spoolMB={each('bidder', 'bidder_spool_bytes', 1e6)}"
                f" share={each('bidder', 'bidder_bid_share', 0.01)} heap L={each('ledger', heap, 1e6)}"
                f" K={each('broker', heap, 1e6)} B={each('bidder', heap, 1e6)} stall={stall[0]:.2f}".replace("'", ""),
                flush=True,
            )
            before, stall[0] = now | reasons, 0.0

    threads = [threading.Thread(target=work, daemon=True) for work in (probe, report)]
    for thread in threads:
        thread.start()
    try:
        yield lambda *words: print(f"[{time.monotonic() - began:4.0f}] >>", *words, flush=True)
    finally:
        done.set()
        threads[1].join(30)
