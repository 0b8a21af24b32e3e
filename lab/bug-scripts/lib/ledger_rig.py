"""What the ledger's checks share: a cluster with disk faults, and calls to one chosen ledger node."""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from lib.check import LIB, TAMBERLANE, Json, command, eventually, require
from lib.client import JSON, Call
from lib.cluster import NDJSON, Cluster, Node, Process, local_cluster

CONTROL = "--control" in sys.argv


class Rig:
    def __init__(self, cluster: Cluster, faults: Path) -> None:
        self.cluster = cluster
        self.launched: list[subprocess.Popen[bytes]] = []
        self._faults = faults

    def node(self, name: str) -> Node:
        return next(node for node in self.cluster.nodes if node.name == name)

    def others(self, *nodes: Node) -> list[Node]:
        return [node for node in self.cluster.ledgers if node.name not in {each.name for each in nodes}]

    def call(self, node: Node, method: str, path: str, body: Json | None = None, accept: str = "") -> Call:
        headers = {"Authorization": f"Bearer {self.cluster.settings['admin_token']}"}
        headers |= {"Accept": accept} if accept else {}
        if body is not None:
            headers |= {"Content-Type": "application/merge-patch+json"} if method == "PATCH" else JSON
        payload = b"" if body is None else json.dumps(body).encode()
        return self.cluster.client.call(method, node.admin_url + path, payload, headers)

    def view(self, node: Node, shard: int = 0) -> Json:
        """The shard's term, leader and state as this node sees them; nothing if it does not answer."""
        call = self.call(node, "GET", "/v1/ledger/members")
        return call.json()["shards"][shard] if call.status == 200 else {}

    def leader(self, among: Sequence[Node] = (), seconds: float = 60) -> Node:
        """Waits until these nodes, or all, are ready and agree on a leader among them."""
        nodes = {node.name: node for node in among or self.cluster.ledgers}

        def agreed() -> Node | None:
            views = {(view.get("leader"), view.get("state")) for view in map(self.view, nodes.values())}
            return nodes.get(next(iter(views))[0]) if len(views) == 1 and next(iter(views))[1] == "ready" else None

        leader = eventually(agreed, seconds, 0.2)
        require(leader, f"the ledger had no agreed leader for {seconds} s")
        return leader

    def is_ready(self, node: Node) -> bool:
        return self.cluster.client.call("GET", f"{node.url}/readyz").status == 200

    def win_ids(self, node: Node) -> list[str] | None:
        """The bids in this node's win log, or None if it does not deliver it."""
        call = self.call(node, "GET", "/v1/wins", accept=NDJSON)
        if call.status != 200:
            return None
        return [row["bid_id"] for row in map(json.loads, call.body.splitlines()) if "bid_id" in row]

    def cut(self, some: Sequence[Node], others: Sequence[Node], *options: str) -> None:
        self.cluster.cli("cluster", "cut", *options, *(",".join(n.name for n in side) for side in (some, others)))

    def launch(self, node: Node) -> Node:
        """Starts a node as a supervisor would, and does not wait until it is ready."""
        options = "-Xms64m -XX:ActiveProcessorCount=4 " + os.environ.get("TAMBERLANE_JAVA_OPTS", "")
        with (self.cluster.dir / "logs" / f"{node.name}.log").open("a") as log:
            process = subprocess.Popen(
                [TAMBERLANE, node.role, "--config", self.cluster.dir / "fleet.yaml", "--name", node.name],
                stdout=log,
                stderr=log,
                env=os.environ | {"TAMBERLANE_JAVA_OPTS": options},
            )
        self.launched.append(process)
        started = replace(node, process=Process.of(process.pid))
        self.cluster.nodes = [started if each.name == node.name else each for each in self.cluster.nodes]
        return started

    def log(self, node: Node) -> str:
        return (self.cluster.dir / "logs" / f"{node.name}.log").read_text(errors="replace")

    def break_disk(self, node: Node, order: str) -> None:
        """See ledger_disk.c for the orders."""
        draft = self._faults / "draft"
        draft.write_text(order)
        draft.rename(self._faults / node.name)

    def mend_disk(self, node: Node) -> None:
        (self._faults / node.name).unlink(missing_ok=True)


@contextmanager
def rig(
    java_options: str = "", disk_faults: bool = False, options: Sequence[str] = (), **shape: object
) -> Iterator[Rig]:
    with tempfile.TemporaryDirectory(prefix="tamberlane-faults-") as faults:
        if disk_faults:
            library = Path(faults) / "disk.so"
            command("gcc", "-O2", "-shared", "-fPIC", "-o", library, LIB / "ledger_disk.c", "-ldl")
            os.environ.update(LD_PRELOAD=str(library), DISK_FAULTS=faults)
        if java_options:
            os.environ["TAMBERLANE_JAVA_OPTS"] = java_options
        with local_cluster(options=("--bidder-threads", "1", *options), **shape) as cluster:
            made = Rig(cluster, Path(faults))
            try:
                yield made
            finally:
                for process in made.launched:
                    process.kill()
                    process.wait()
