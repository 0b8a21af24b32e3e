"""What the checks of refusals and of held money share."""

import glob
import json
import os
import sys
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from decimal import Decimal

from lib.check import Json, eventually, require
from lib.client import JSON, Call
from lib.cluster import Cluster, Node

CONTROL = "--control" in sys.argv
os.environ.setdefault("TAMBERLANE_JAVA_OPTS", "-Xmx512m -XX:ActiveProcessorCount=2")


def admin_at(
    cluster: Cluster, node: Node, method: str, path: str, body: Json | bytes = b"", headers: Mapping[str, str] = {}
) -> Call:
    fields = {"Authorization": f"Bearer {cluster.settings['admin_token']}", **JSON, **headers}
    return cluster.client.call(
        method, node.admin_url + path, body if isinstance(body, bytes) else json.dumps(body).encode(), fields
    )


def leaders(cluster: Cluster) -> list[Node]:
    """Each shard's leader."""

    def ask() -> list[str]:
        names = [shard.get("leader") for shard in cluster.api("GET", "/v1/ledger/members").json()["shards"]]
        return names if all(names) else []

    return [named(cluster, name) for name in eventually(ask, 30)]


def named(cluster: Cluster, name: str) -> Node:
    return next(node for node in cluster.nodes if node.name == name)


def metric(cluster: Cluster, node: Node, name: str) -> float:
    lines = cluster.client.call("GET", node.url + "/metrics").text.splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


def await_empty_spool(cluster: Cluster, bidder: Node, seconds: float = 60) -> None:
    def empty() -> bool:
        return not metric(cluster, bidder, "tamberlane_bidder_spool_bytes") + metric(
            cluster, bidder, "tamberlane_bidder_notices_in_memory"
        )

    require(eventually(empty, seconds, 0.5), f"{bidder.name} still has wins to forward after {seconds} s")


def spend_lines(cluster: Cluster) -> dict[str, Json]:
    return {line["campaign"]: line for line in map(json.loads, cluster.api("GET", "/v1/spend").body.splitlines())}


def billed(lines: list[Json]) -> Decimal:
    return sum((line["cost"] for line in lines), Decimal(0))


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.monotonic()))


@contextmanager
def clock(faketime: str, monotonic_too: bool = False) -> Iterator[None]:
    """Nodes that are started meanwhile run under libfaketime."""
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    require(libraries, "this needs libfaketime")
    before = dict(os.environ)
    os.environ.update(LD_PRELOAD=libraries[0], FAKETIME=faketime, FAKETIME_FORCE_MONOTONIC_FIX=str(int(monotonic_too)))
    os.environ["FAKETIME_DONT_FAKE_MONOTONIC"] = str(int(not monotonic_too))
    try:
        yield
    finally:
        os.environ.clear()
        os.environ.update(before)
