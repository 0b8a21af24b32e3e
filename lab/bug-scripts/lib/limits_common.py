"""What the finds at the limits of data share."""

import base64
import json
import os
import random
import re
import socket
import string
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit

from lib.check import Failure, eventually, in_parallel, require
from lib.client import JSON
from lib.cluster import Cluster, Node
from lib.exchange import Bid
from lib.fixtures import banner, campaign, request
from lib.stress import log_of, pipeline

# 60% of the memory that docs/sizing.md gives each role.
BIDDER_HEAP, BROKER_HEAP, LEDGER_HEAP = "-Xmx614m", "-Xmx1228m", "-Xmx4915m"


def named(cluster: Cluster, name: str) -> Node:
    return next(node for node in cluster.nodes if node.name == name)


def brokers(cluster: Cluster) -> list[Node]:
    return [node for node in cluster.nodes if node.role == "broker"]


def is_ready(cluster: Cluster, node: Node) -> bool:
    return cluster.client.call("GET", f"{node.url}/readyz").status == 200


def restart(cluster: Cluster, node: Node, java: str, seconds: float = 90) -> bool:
    """Starts the node again with these options. Returns whether it became ready."""
    if node.process.is_running():
        cluster.kill(node)
    before, os.environ["TAMBERLANE_JAVA_OPTS"] = os.environ.get("TAMBERLANE_JAVA_OPTS", ""), java
    try:
        cluster.cli("cluster", "start", node.name, seconds=200, must_succeed=False)
    finally:
        os.environ["TAMBERLANE_JAVA_OPTS"] = before
    cluster.read_nodes()
    node = named(cluster, node.name)
    eventually(lambda: not node.process.is_running() or is_ready(cluster, node), seconds)
    return node.process.is_running() and is_ready(cluster, node)


def give_heap(cluster: Cluster, nodes: list[Node], java: str) -> None:
    for node in nodes:
        require(restart(cluster, node, java), f"set-up: {node.name} did not start with {java}")


def metric(cluster: Cluster, node: Node, name: str) -> float:
    lines = cluster.client.call("GET", f"{node.url}/metrics").text.splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith((f"{name} ", f"{name}{{")))


def deaths(cluster: Cluster, node: Node) -> int:
    """How often it has ended for lack of heap."""
    return log_of(cluster, node).count("Terminating due to java.lang.OutOfMemoryError")


def bids_on(cluster: Cluster, name: str, **fields: object) -> bool:
    body = json.dumps(request(name, **fields)).encode()
    return cluster.client.call("POST", cluster.bidders[0].bid_url, body, JSON).status == 200


@contextmanager
def watching(cluster: Cluster, name: str, every_s: float = 0.05) -> Iterator[list[tuple[float, bool]]]:
    """Asks for a bid of this campaign all the time. Collects when each request was sent, and whether it got one."""
    seen, done = [], threading.Event()

    def ask() -> None:
        while not done.wait(every_s):
            seen.append((time.monotonic(), bids_on(cluster, name)))

    thread = threading.Thread(target=ask, daemon=True)
    thread.start()
    try:
        yield seen
    finally:
        done.set()
        thread.join()


def longest_gap(seen: list[tuple[float, bool]]) -> float:
    times = [seen[0][0], *(sent for sent, has_bid in seen if has_bid), seen[-1][0]]
    return max(later - earlier for earlier, later in zip(times, times[1:]))


def domains(count: int) -> list[str]:
    """Distinct made-up sites of ordinary length, the same at each call."""
    draw = random.Random(1)
    return ["".join(draw.choices(string.ascii_lowercase, k=draw.randint(3, 9))) + f"{n:x}.com" for n in range(count)]


def has_all(cluster: Cluster, bidder: Node, campaigns: int) -> bool:
    return metric(cluster, bidder, "tamberlane_bidder_campaigns") >= campaigns


def counting_ad(name: str = "c1") -> dict:
    """An ad whose markup shows its click id."""
    return banner(id=name, markup="<p>[${TAMBERLANE_CLICK_ID}]</p>")


def conversion(bid: Bid, ref: object = 0) -> str:
    """The path that reports a conversion of a bid for a `counting_ad`."""
    click_id = re.search(r"\[(.+?)]", bid.fields["adm"]).group(1)
    return f"/conversion/{click_id}?ref={ref}&value=1"


def deliver_all(bidder: Node, paths: list[str]) -> Counter[str]:
    return sum(in_parallel(lambda at: pipeline(bidder, paths[at : at + 200]), range(0, len(paths), 200), 6), Counter())


def write_all(cluster: Cluster, method: str, writes: Sequence[tuple[str, dict]], connections: int = 48) -> Counter[str]:
    """Makes small admin writes at the first ledger node, 16 at a time on each connection. Counts their statuses."""
    address = urlsplit(cluster.ledgers[0].admin_url)
    fields = f"Host: x\r\nAuthorization: Bearer {cluster.settings['admin_token']}\r\nContent-Type: application/json"

    def text(path: str, body: dict) -> str:
        return (
            f"{method} {path} HTTP/1.1\r\n{fields}\r\nContent-Length: {len(json.dumps(body))}\r\n\r\n{json.dumps(body)}"
        )

    def send(own: Sequence[tuple[str, dict]]) -> Counter[str]:
        statuses: Counter[str] = Counter()
        with suppress(OSError), socket.create_connection((address.hostname, address.port), 60) as link:
            for start in range(0, len(own), 16):
                some, answers = own[start : start + 16], b""
                link.sendall("".join(text(*each) for each in some).encode())
                while answers.count(b"HTTP/1.1 ") < len(some) and (more := link.recv(1 << 16)):
                    answers += more
                statuses.update(status.decode() for status in re.findall(rb"HTTP/1.1 (\d+)", answers))
        return statuses

    return sum(in_parallel(send, [writes[n::connections] for n in range(connections)], connections), Counter())


def with_ads(number: int, ads: int) -> dict:
    """A campaign with so many banners of 60 KB, which have no text in common."""
    texts = (base64.b64encode(random.randbytes(45_000), b"  ").decode() for _ in range(ads))
    return campaign(
        f"c{number}", "50", creatives=[banner(id=f"a{n}", markup=f"<p>{t}</p>") for n, t in enumerate(texts)]
    )


def require_bidder_lives(cluster: Cluster, campaigns: int, after: str) -> None:
    """Waits until the only bidder has so many campaigns beside `probe`. If it ends instead, it gets one more start."""
    (bidder,) = cluster.bidders
    eventually(lambda: not bidder.process.is_running() or has_all(cluster, bidder, campaigns + 1), 300, 0.5)
    if eventually(lambda: not bidder.process.is_running(), 8):
        again = "it started again" if restart(cluster, bidder, BIDDER_HEAP, 200) else "its next start failed too"
        raise Failure(
            f"{after}, and ended the bidder; {again}, with {deaths(cluster, bidder)} OutOfMemoryErrors in all"
        )
    require(eventually(lambda: bids_on(cluster, "probe"), 20), "the bidder no longer bids")
