"""A small local cluster, and nodes that are started by hand beside it."""

import os
import subprocess
import sys
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import IO

from lib.check import TAMBERLANE, child, eventually, require
from lib.cluster import Cluster, Node, local_cluster

CONTROL = "--control" in sys.argv
SMALL_JVM = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


@contextmanager
def small_cluster(*options: str, regions: int = 1, rtt: str = "0", window_s: int = 300) -> Iterator[Cluster]:
    os.environ["TAMBERLANE_JAVA_OPTS"] = SMALL_JVM
    with local_cluster(regions=regions, rtt=rtt, window_s=window_s, options=options) as cluster:
        yield cluster


def brokers(cluster: Cluster) -> list[Node]:
    return [node for node in cluster.nodes if node.role == "broker"]


def metric(cluster: Cluster, node: Node, name: str) -> float:
    lines = cluster.client.call("GET", node.url + "/metrics").text.splitlines()
    return sum(float(line.rpartition(" ")[2]) for line in lines if line.startswith(name))


def log_of(cluster: Cluster, node: Node) -> str:
    return (cluster.dir / "logs" / f"{node.name}.log").read_text()


def is_ready(cluster: Cluster, node: Node) -> bool:
    return cluster.client.call("GET", node.url + "/readyz").status == 200


def await_ready(cluster: Cluster, node: Node) -> None:
    require(eventually(lambda: is_ready(cluster, node), 90), f"{node.name} was not ready in 90 s")


def port_of(url: str) -> str:
    return url.split("/")[2].split(":")[1]


@contextmanager
def by_hand(
    cluster: Cluster, node: Node, output: IO[bytes] | int, config: Path | None = None, env: Mapping[str, str] = {}
) -> Iterator[subprocess.Popen[bytes]]:
    """Runs one of the cluster's nodes, which must have stopped, as a supervisor would."""
    argv = [TAMBERLANE, node.role, "--config", config or cluster.dir / "fleet.yaml", "--name", node.name]
    if node.role == "bidder":
        argv += ["--http-port", port_of(node.url), "--bid-port", port_of(node.bid_url)]
    with child(*argv, stdout=output, stderr=output, env=os.environ | dict(env)) as process:
        yield process


def spool_files(node: Node) -> list[Path]:
    return sorted(node.data_dir.glob("notices-*/*.spool"))


def won_ids(cluster: Cluster, campaign: str) -> set[str]:
    return {line["bid_id"] for line in cluster.wins(campaign)}
