"""A fleet that is run as an operator runs one: a fleet file, `config keygen`, `ledger init`, and a process for each
node.
"""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path

from lib.check import command, eventually, in_parallel, require, show_logs, stop_heeding_signals
from lib.client import JSON, Client
from lib.cluster import NDJSON, TRY_AGAIN, json_lines
from lib.exchange import bids_in
from lib.fixtures import request

CONTROL = "--control" in sys.argv
THIS_RELEASE = Path.cwd()
SMALL_JVM = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def old_release(scratch: Path, commit: str) -> Path:
    """The built checkout that OLD_RELEASE names, or else a clone of that commit, which builds at its first use."""
    if named := os.environ.get("OLD_RELEASE"):
        return Path(named).resolve()
    folder = scratch / commit
    command("git", "clone", "-q", ".", folder)
    command("git", "checkout", "-q", commit, cwd=folder)
    command(folder / "bin/tamberlane", "--version", seconds=600)
    return folder


def free_ports():
    """Above those of outgoing connections and of `cluster up`, from blocks that no script beside this one uses."""
    for first in random.sample(range(61_000, 65_500, 50), 90):
        claim = socket.socket(socket.AF_UNIX)
        try:
            claim.bind(f"\0tamberlane-ports-{first}")
        except OSError:
            claim.close()
            continue
        claim.detach()  # held until this process ends
        for port in range(first, first + 50):
            with socket.socket() as probe, suppress(OSError):
                probe.bind(("127.0.0.1", port))
                probe.close()
                yield port


@dataclass
class Node:
    name: str
    role: str
    ports: dict[str, int]
    release: Path
    env: dict[str, str] = field(default_factory=dict)
    config: Path | None = None  # if it has a fleet file of its own
    process: subprocess.Popen | None = None

    @property
    def url(self) -> str:
        return f"http://127.0.0.1:{self.ports['http_port']}"

    @property
    def bid_address(self) -> str:
        return f"http://127.0.0.1:{self.ports['bid_port']}"

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def signal(self, number: int) -> None:
        if self.is_running():
            self.process.send_signal(number)


class Fleet:
    """One region on loopback."""

    def __init__(self, scratch: Path) -> None:
        self.dir = scratch
        self.file = scratch / "fleet.yaml"
        self.client = Client(scratch / "calls.jsonl")
        self.nodes: list[Node] = []
        self._ports = free_ports()

    def lay_out(self, ledgers=5, brokers=1, bidders=1, release=THIS_RELEASE, **settings) -> None:
        self.release = release
        for role, count in {"ledger": ledgers, "broker": brokers, "bidder": bidders}.items():
            for number in range(1, count + 1):
                self.add(role, f"east-{role}-{number}")
        self.settings = {
            "version": 1,
            "data_dir": "data",
            "tls": {"ca_file": "secrets/ca.pem", "cert_file": "secrets/{role}.pem", "key_file": "secrets/{role}.key"},
            "regions": [{"name": "east", "notice_url": self.bidders[0].bid_address}],
            "ledgers": [self.entry(node) for node in self.ledgers],
            "brokers": [self.entry(node) for node in self.brokers],
            "bidders": {"threads": 1},
            "exchanges": [
                {"name": "default", "key_files": ["secrets/exchange"]},
                {"name": "final-losses", "key_files": ["secrets/exchange"], "final_losses": True},
            ],
            "signing": {"sign_with": 1, "keys": [{"id": 1, "file": "secrets/signing-1"}]},
            "admin_tokens": [{"name": "on-call", "role": "operate", "file": "secrets/token"}],
        } | settings
        self.save()
        self.cli("config", "keygen", self.file)
        self.token, self.key = ((self.dir / "secrets" / name).read_text().strip() for name in ("token", "exchange"))

    def found(self, **shape) -> None:
        self.lay_out(**shape)
        in_parallel(lambda node: self.prepare(node, "init"), self.ledgers)
        self.start(*self.nodes)

    def free_port(self) -> int:
        return next(self._ports)

    def add(self, role: str, name: str) -> Node:
        more = {"ledger": ["link_port", "raft_port"], "broker": ["link_port"], "bidder": ["bid_port"]}[role]
        self.nodes.append(Node(name, role, {port: self.free_port() for port in ["http_port", *more]}, self.release))
        return self.nodes[-1]

    def entry(self, node: Node) -> dict:
        return {"name": node.name, "region": "east", "host": "127.0.0.1", **node.ports}

    def save(self) -> None:
        draft = self.file.with_suffix(".draft")
        draft.write_text(json.dumps(self.settings, indent=1))
        draft.replace(self.file)

    ledgers = property(lambda self: [node for node in self.nodes if node.role == "ledger"])
    brokers = property(lambda self: [node for node in self.nodes if node.role == "broker"])
    bidders = property(lambda self: [node for node in self.nodes if node.role == "bidder"])

    # Commands

    def cli(self, *args, release=None, must_succeed=True, seconds=120):
        return command((release or self.release) / "bin/tamberlane", *args, seconds=seconds, must_succeed=must_succeed)

    def operate(self, *args, at=None, **options):
        """A command that calls the admin API."""
        urls = at.url if at else ",".join(node.url for node in self.ledgers if node.is_running())
        return self.cli(*args, "--url", urls, "--token-file", self.dir / "secrets/token", **options)

    def prepare(self, node: Node, *args, **options):
        """`ledger init` or `ledger restore FILE`."""
        return self.cli("ledger", *args, "--config", self.file, "--name", node.name, release=node.release, **options)

    def backup(self, name: str = "backup.zip") -> Path:
        (self.dir / name).unlink(missing_ok=True)
        self.operate("ledger", "backup", self.dir / name)
        return self.dir / name

    def restore(self, backup: Path) -> None:
        """Steps 1 to 4 of docs/ledger.md."""
        self.stop_all()
        for node in self.ledgers:
            self.wipe(node)
        in_parallel(lambda node: self.prepare(node, "restore", backup), self.ledgers)
        self.start(*self.nodes)

    # Processes

    def data(self, node: Node) -> Path:
        return self.dir / "data" / node.name

    def wipe(self, node: Node) -> None:
        shutil.rmtree(self.data(node), ignore_errors=True)

    def log(self, node: Node) -> str:
        return (self.dir / f"{node.name}.log").read_text()

    def launch(self, node: Node) -> None:
        argv = [node.release / "bin/tamberlane", node.role, "--config", node.config or self.file, "--name", node.name]
        if node.role == "bidder":
            argv += ["--http-port", str(node.ports["http_port"]), "--bid-port", str(node.ports["bid_port"])]
        env = os.environ | {"TAMBERLANE_JAVA_OPTS": SMALL_JVM} | node.env
        with (self.dir / f"{node.name}.log").open("ab") as log:
            node.process = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env)

    def is_ready(self, node: Node) -> bool:
        return self.client.call("GET", node.url + "/readyz").status == 200

    def start(self, *nodes: Node, seconds: float = 90) -> None:
        for node in nodes:
            self.launch(node)
        for node in nodes:
            eventually(lambda: not node.is_running() or self.is_ready(node), seconds)
            require(node.is_running(), f"{node.name} exited {node.process.poll()}: {self.log(node)[-300:]}")
            ready = eventually(lambda: self.is_ready(node), 10)
            require(ready, f"{node.name} is not ready: {self.client.call('GET', node.url + '/readyz')}")

    def stop(self, *nodes: Node, number: int = signal.SIGTERM) -> list[int]:
        nodes = [node for node in nodes if node.process]
        for node in nodes:
            node.signal(number)
        return [node.process.wait(40) for node in nodes]

    def kill(self, *nodes: Node) -> None:
        self.stop(*nodes, number=signal.SIGKILL)

    def stop_all(self) -> None:
        for nodes in self.bidders, self.brokers, self.ledgers:
            self.stop(*nodes)

    # The admin API

    def admin(self, method: str, path: str, body=b"", headers={}, at=None):
        fields = {"Authorization": f"Bearer {self.token}"}
        if isinstance(body, dict):
            fields |= {"Content-Type": "application/merge-patch+json"} if method == "PATCH" else JSON
            body = json.dumps(body).encode()
        node = at or random.choice([node for node in self.ledgers if node.is_running()])
        return self.client.call(method, node.url + path, body, fields | headers)

    def api(self, *args, **options):
        deadline = time.monotonic() + 30
        while (call := self.admin(*args, **options)).status in TRY_AGAIN and time.monotonic() < deadline:
            time.sleep(0.2)
        require(200 <= call.status < 300, str(call))
        return call

    def create(self, *campaigns: dict, at=None) -> None:
        self.api("POST", "/v1/campaigns", json_lines(campaigns), {"Content-Type": NDJSON}, at=at)

    def spend(self, campaign: str, at=None) -> dict:
        spend = self.api("GET", f"/v1/campaigns/{campaign}/spend", at=at).json()
        return spend | {name: Decimal(spend[name]) for name in ("budget", "charged", "held", "written_off")}

    def wins(self, at=None) -> list[dict]:
        lines = self.api("GET", "/v1/wins", headers={"Accept": NDJSON}, at=at).body.splitlines()
        return [row for row in map(json.loads, filter(bytes.strip, lines)) if "bid_id" in row]

    def members(self, at=None) -> dict:
        return self.api("GET", "/v1/ledger/members", at=at).json()

    def metric(self, node: Node, name: str) -> float:
        lines = self.client.call("GET", node.url + "/metrics").text.splitlines()
        return sum(float(line.rpartition(" ")[2]) for line in lines if line.startswith(name))

    # The exchange

    def ask(self, campaign: str, bidder=None, exchange="default", **fields) -> list:
        url = f"{(bidder or self.bidders[0]).bid_address}/bid/{exchange}?key={self.key}"
        return bids_in(self.client.call("POST", url, json.dumps(request(campaign, **fields)).encode(), JSON))

    def bids(self, campaign: str, count: int, bidder=None, seconds: float = 30, **fields) -> list:
        found, deadline = [], time.monotonic() + seconds
        while len(found) < count and time.monotonic() < deadline:
            found += self.ask(campaign, bidder, **fields) or time.sleep(0.02) or []
        require(len(found) == count, f"{campaign} made {len(found)} of {count} bids in {seconds} s")
        return found

    def notify(self, notice: str, bidder=None) -> int:
        return self.client.call("GET", (bidder or self.bidders[0]).bid_address + notice).status

    def bill(self, bids: list, bidder=None, price=None, seconds: float = 30) -> Counter:
        """Sends each bid's win notice until it gets another answer than 503, and counts the answers."""

        def deliver(bid) -> int:
            deadline = time.monotonic() + seconds
            while (status := self.notify(bid.notice(price), bidder)) in TRY_AGAIN and time.monotonic() < deadline:
                time.sleep(0.2)
            return status

        return Counter(in_parallel(deliver, bids))


@contextmanager
def fleet_folder():
    """Always ends the fleet's processes. KEEP=1 keeps its folder."""
    fleet = Fleet(Path(tempfile.mkdtemp(prefix="tamberlane-ops-")).resolve())
    try:
        yield fleet
    except Exception:
        show_logs(fleet.dir.glob("*.log"))
        raise
    finally:
        stop_heeding_signals()
        fleet.kill(*fleet.nodes)
        if os.environ.get("KEEP"):
            print(f"kept {fleet.dir}", flush=True)
        else:
            shutil.rmtree(fleet.dir, ignore_errors=True)
