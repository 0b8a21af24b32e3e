"""The soak's cluster: its commands, its nodes' processes and its admin API."""

import http.client
import json
import os
import signal
import ssl
import subprocess
import threading
import time
import urllib.error
import urllib.request
import uuid
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SHAPE = (
    "--regions 3 --ledgers 5 --brokers 2 --shards 2 --profiles --auction-log --https --states-gdpr"
    " --win-window 10s --horizon 3m"
).split()
# The optimising compiler, running in every node that restarts, would leave no processor for the work.
NODE_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=128m -Dtamberlane.snapshot-every-bytes=2000000"
NO_ANSWER = (OSError, http.client.HTTPException)


class Mishap(Exception):
    """Something that no fault excuses."""


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    region: str
    pid: int
    url: str
    data: Path
    bid_url: str

    @staticmethod
    def of(node: dict[str, Any]) -> "Node":
        bid_url = node.get("bid_urls", {}).get("default", "").partition("/bid/")[0]
        return Node(
            node["name"], node["role"], node["region"], node["pid"], node["url"], Path(node["data_dir"]), bid_url
        )


class NoRedirects(urllib.request.HTTPRedirectHandler):
    def redirect_request(self, *_: Any) -> None:
        return None


class Rig:
    def __init__(self, home: Path, out: Path) -> None:
        self.home, self.out = home, out
        self.launcher = str(home / "bin/tamberlane")
        self.dir = out / "cluster"
        self.fleet_file = self.dir / "fleet.yaml"
        self.record = out / "record"
        self.environment = {**os.environ, "TAMBERLANE_DIR": str(self.dir)}
        self.node_environment = {**self.environment, "TAMBERLANE_JAVA_OPTS": NODE_OPTIONS}
        self.ending = threading.Event()
        self.writing = threading.Lock()

    def up(self, exchanges: list[dict[str, Any]]) -> None:
        (self.out / "exchanges.json").write_text(json.dumps(exchanges))
        self.cluster("up", *SHAPE, "--exchanges", str(self.out / "exchanges.json"))
        self.token = json.loads((self.dir / "cluster.json").read_text())["admin_token"]
        self.tls = ssl.create_default_context(cafile=self.dir / "secrets/ca.pem")
        https = urllib.request.HTTPSHandler(context=self.tls)
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), NoRedirects, https)

    def note(self, what: str, **fields: Any) -> None:
        """Adds to the log from which the run is judged."""
        with self.writing, (self.out / "log.jsonl").open("a") as log:
            log.write(json.dumps({"what": what, "time": time.time(), **fields}) + "\n")

    def run(self, *arguments: str) -> str:
        environment = self.node_environment if arguments[0] in ("cluster", "ledger", "cut") else self.environment
        done = subprocess.run([self.launcher, *arguments], env=environment, capture_output=True, text=True)
        if done.returncode:
            raise Mishap(f"`{' '.join(arguments)}` exited {done.returncode}: {done.stderr[-500:]}")
        return done.stdout

    def cluster(self, *arguments: str) -> None:
        self.run("cluster", *arguments)

    def edit_fleet(self, old: str, new: str) -> None:
        text = self.fleet_file.read_text()
        if old not in text:
            raise Mishap(f"the fleet file has no {old}")
        edited = self.fleet_file.with_suffix(".new")
        edited.write_text(text.replace(old, new, 1))
        edited.replace(self.fleet_file)

    def nodes(self, *roles: str) -> list[Node]:
        listed = json.loads((self.dir / "cluster.json").read_text())["nodes"]
        return [Node.of(node) for node in listed if not roles or node["role"] in roles]

    def is_running(self, node: Node) -> bool:
        try:
            return str(self.dir) in Path(f"/proc/{node.pid}/cmdline").read_text()
        except OSError:
            return False

    def signal(self, node: Node, number: signal.Signals) -> None:
        if not self.is_running(node):
            raise Mishap(f"{node.name} had died")
        os.kill(node.pid, number)

    def call(self, url: str, method: str = "GET", body: str | None = None, **headers: str) -> tuple[int, str]:
        """The status is 0 if no whole answer came."""
        named = {name.replace("_", "-"): value for name, value in headers.items()}
        request = urllib.request.Request(url, None if body is None else body.encode(), named, method=method)
        try:
            try:
                with self.opener.open(request, timeout=15) as answer:
                    return answer.status, answer.read().decode()
            except urllib.error.HTTPError as refusal:
                return refusal.code, refusal.read().decode()
        except NO_ANSWER:
            return 0, ""

    def admin(self, method: str, path: str, body: Any = None, kind: str = "application/json") -> tuple[str, float]:
        """Tries the nodes in turn under one key. Returns the answer, and when the attempt that got it was sent."""
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        headers = {"Authorization": f"Bearer {self.token}", "Content_Type": kind}
        if method != "GET":
            headers["Idempotency_Key"] = str(uuid.uuid4())
        limit = time.monotonic() + 180
        while time.monotonic() < limit:
            for node in self.nodes("ledger"):
                sent = time.time()
                status, answer = self.call(f"{node.url}/v1/{path}", method, text, **headers)
                if 200 <= status < 300:
                    return answer, sent
                if status not in (0, 503):
                    raise Mishap(f"{method} {path} got {status} from {node.name}: {answer[:500]}")
            time.sleep(0.5)
        raise Mishap(f"no node answered {method} {path}")

    def metric(self, node: Node, name: str) -> float:
        lines = self.call(f"{node.url}/metrics")[1].splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name))

    def await_well(self) -> None:
        limit = time.monotonic() + 180
        for node in self.nodes():
            if not self.is_running(node):
                self.note("mishap", text=f"{node.name} had died")
                self.cluster("start", node.name)
            while (answer := self.call(f"{node.url}/readyz"))[0] != 200 or (
                node.role == "ledger" and self.metric(node, "tamberlane_ledger_lacking_bytes")
            ):
                if time.monotonic() > limit:
                    raise Mishap(f"{node.name} did not recover: {answer[1]}")
                time.sleep(0.5)
