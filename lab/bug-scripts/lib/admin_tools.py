"""What the checks of the admin API and its commands share."""

import http.client
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

from lib.check import TAMBERLANE, Json, require
from lib.cluster import Cluster, Node, local_cluster
from lib.fixtures import banner, campaign

CONTROL = "--control" in sys.argv
CSV = {"Content-Type": "text/csv"}
NDJSON = {"Content-Type": "application/x-ndjson"}


@dataclass
class Answer:
    status: int  # 0 if there was none
    text: str
    seconds: float

    def json(self) -> Any:
        return json.loads(self.text)


def call(
    cluster: Cluster,
    node: Node,
    method: str,
    path: str,
    body: Json | str | bytes | None = None,
    headers: Mapping[str, str] = {},
    timeout: float = 60,
) -> Answer:
    """One admin call to one node, on a connection of its own."""
    address = urlsplit(node.admin_url)
    connection = http.client.HTTPConnection(address.hostname, address.port, timeout=timeout)
    body = json.dumps(body) if isinstance(body, dict) else body
    fields = {"Authorization": f"Bearer {cluster.settings['admin_token']}", **headers}
    began = time.monotonic()
    try:
        connection.request(method, path, body.encode() if isinstance(body, str) else body, fields)
        answer = connection.getresponse()
        return Answer(answer.status, answer.read().decode(), time.monotonic() - began)
    except (OSError, http.client.HTTPException) as error:
        return Answer(0, repr(error), time.monotonic() - began)
    finally:
        connection.close()


def stored(cluster: Cluster, name: str) -> Json:
    return cluster.api("GET", f"/v1/campaigns/{name}").json()


def leader_of(cluster: Cluster, shard: int = 0) -> Node:
    name = cluster.api("GET", "/v1/ledger/members").json()["shards"][shard]["leader"]
    require(name, "the shard has no leader")
    return next(node for node in cluster.ledgers if node.name == name)


def start_command(cluster: Cluster, nodes: list[Node], *args: Any, **options: Any) -> subprocess.Popen[str]:
    """Starts `tamberlane ARGS` with these nodes as its --url."""
    argv = [TAMBERLANE, *map(str, args), "--url", ",".join(node.admin_url for node in nodes)]
    env = options.pop("env", os.environ) | {"TAMBERLANE_TOKEN": cluster.settings["admin_token"]}
    streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return subprocess.Popen(argv, env=env, encoding="utf-8", **(streams | options))


@contextmanager
def small_cluster(shards: int = 1, ledgers: int = 3, heap: str | None = None) -> Iterator[Cluster]:
    """One region with no injected delay."""
    if heap:
        os.environ["TAMBERLANE_JAVA_OPTS"] = f"-Xmx{heap}"
    with local_cluster(regions=1, rtt="0", options=["--ledgers", str(ledgers), "--shards", str(shards)]) as cluster:
        os.environ.pop("TAMBERLANE_JAVA_OPTS", None)
        yield cluster


def create_large(cluster: Cluster, count: int, creatives: int) -> list[str]:
    """Campaigns with that many creatives of 60 KB each. Their flights lie ahead, so nothing bids."""
    names = [f"c{number:04}" for number in range(count)]
    ads = [banner(id=f"ad{number}", markup=f"<div>{'Spring sale ' * 5000}</div>") for number in range(creatives)]
    for start in range(0, count, 50):
        cluster.create(
            [campaign(name, creatives=ads, start_time="2099-01-01T00:00:00Z") for name in names[start:][:50]]
        )
    return names


def require_all_alive(cluster: Cluster, after: str) -> None:
    dead = [node for node in cluster.ledgers if not node.process.is_running()]
    logs = "".join(log.read_text(errors="replace") for log in (cluster.dir / "logs").glob("*ledger*"))
    cause = "OutOfMemoryError" if "OutOfMemoryError" in logs else "no OutOfMemoryError"
    require(not dead, f"{after} ended {len(dead)} of {len(cluster.ledgers)} ledger nodes, with {cause} in the log")
