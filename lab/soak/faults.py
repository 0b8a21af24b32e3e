"""The faults and the operators' tasks, which follow from a seed and are noted for the audit."""

import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from urllib.parse import urlsplit

from rig import Mishap, Node, Rig

# A restart would hide a leak, so these are only frozen and cut off.
ELDERS = ["us-east-ledger-1", "us-west-ledger-1", "us-east-broker-1", "us-east-bidder-1", "us-east-profiles-1"]


class Faults:
    def __init__(self, rig: Rig, seed: int) -> None:
        self.rig = rig
        self.dice = random.Random(seed)
        self.regions = sorted({node.region for node in rig.nodes()})

    def rounds(self) -> Iterator[Callable[[], None]]:
        """Shuffled decks, so that even a short run has every kind."""
        faults = [self.kill, self.kill, self.freeze, self.freeze, self.partition, self.cut, self.empty_disk]
        tasks = [self.restart, self.move_leaders, self.drain_region, self.new_broker, self.new_certificate]
        deck = [*faults, self.overlap, *tasks]
        while True:
            yield from self.dice.sample(deck, len(deck))

    @contextmanager
    def noted(self, what: str, kind: str, target: str) -> Iterator[None]:
        start = time.time()
        try:
            yield
        finally:
            self.rig.note(what, kind=kind, target=target, start=start)

    def mortal(self, *roles: str) -> Node:
        return self.dice.choice([node for node in self.rig.nodes(*roles) if node.name not in ELDERS])

    def linger(self) -> None:
        time.sleep(self.dice.choice([0.3, 1, 3, 6, 12, 25]))

    def start(self, node: Node) -> None:
        self.rig.cluster("start", node.name)
        self.rig.await_well()

    @contextmanager
    def killed(self, node: Node) -> Iterator[None]:
        with self.noted("fault", "kill", node.name):
            self.rig.signal(node, signal.SIGKILL)
            while self.rig.is_running(node):
                time.sleep(0.05)
            try:
                yield
            finally:
                self.start(node)

    @contextmanager
    def frozen(self, node: Node) -> Iterator[None]:
        with self.noted("fault", "freeze", node.name):
            self.rig.signal(node, signal.SIGSTOP)
            try:
                yield
            finally:
                self.rig.signal(node, signal.SIGCONT)

    @contextmanager
    def severed(self, kind: str, *arguments: str) -> Iterator[None]:
        with self.noted("fault", kind, "/".join(arguments[:2])):
            self.rig.cluster(kind, *arguments)
            try:
                yield
            finally:
                self.rig.cluster("heal")

    def kill(self) -> None:
        with self.killed(self.mortal()):
            self.linger()

    def freeze(self) -> None:
        with self.frozen(self.dice.choice(self.rig.nodes())):
            self.linger()

    def partition(self) -> None:
        with self.severed("partition", self.dice.choice(self.regions)):
            self.linger()

    def cut(self) -> None:
        node = self.dice.choice(self.rig.nodes("ledger", "broker", "profiles"))
        peers = self.dice.choice(["ledger", "broker" if node.role == "ledger" else "bidder"])
        sides = self.dice.sample([node.name, peers], 2)
        ways: list[list[str]] = [[], ["--one-way"]]
        with self.severed("cut", *sides, *self.dice.choice(ways)):
            self.linger()

    def empty_disk(self) -> None:
        node = self.mortal("ledger", "profiles")
        with self.killed(node):
            shutil.rmtree(node.data)

    def overlap(self) -> None:
        victim = self.mortal()
        with ExitStack() as faults:
            faults.enter_context(self.killed(victim))
            faults.enter_context(self.frozen(self.dice.choice([node for node in self.rig.nodes() if node != victim])))
            time.sleep(self.dice.uniform(0, 2))
            faults.enter_context(self.severed("partition", self.dice.choice(self.regions)))
            self.linger()

    def restart(self) -> None:
        node = self.mortal()
        with self.noted("task", f"restart of a {node.role} node", node.name), self.noted("fault", "kill", node.name):
            self.rig.cluster("stop", node.name)
            self.start(node)

    def move_leaders(self) -> None:
        region = self.dice.choice(self.regions)
        with self.noted("task", "ledger lead", region):
            self.rig.run("ledger", "lead", region)
            time.sleep(3)

    def drain_region(self) -> None:
        region = self.dice.choice(self.regions)
        bidder = next(node for node in self.rig.nodes("bidder") if node.region == region)
        with self.noted("task", "drain of a region", region):
            self.rig.run("bidding", "drain", "--region", region)
            time.sleep(10)
            drained = self.rig.call(f"{bidder.url}/readyz/bids")[0]
            self.rig.run("bidding", "start", "--region", region)
            time.sleep(2)
        if drained != 503:
            raise Mishap(f"{bidder.name} answered {drained} to /readyz/bids while drained")

    def new_broker(self) -> None:
        """Takes a broker out of the fleet file, stops it, and brings it in again."""
        node = self.mortal("broker")
        entry = re.findall(rf'- name: "{node.name}"\n(?:  .*\n)+', self.rig.fleet_file.read_text())[0]
        with self.noted("task", "old broker out, new one in", node.name), self.noted("fault", "kill", node.name):
            self.rig.edit_fleet(entry, "")
            time.sleep(8)
            self.rig.cluster("stop", node.name)
            self.rig.edit_fleet("\nbrokers:\n", f"\nbrokers:\n{entry}")
            self.start(node)
            time.sleep(8)

    def new_certificate(self) -> None:
        before = [self.certificate(bidder) for bidder in self.rig.nodes("bidder")]
        command = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=soak -days 90"
            " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
            " -CA ca.pem -CAkey ca.pem.key -keyout node.key -out node.pem"
        )
        with self.noted("task", "new certificate", "bidder"):
            subprocess.run(command.split(), cwd=self.rig.dir / "secrets", check=True, capture_output=True)
            time.sleep(5)
        if any(self.certificate(bidder) in before for bidder in self.rig.nodes("bidder")):
            raise Mishap("a bidder kept its old certificate")

    def certificate(self, bidder: Node) -> bytes | None:
        with socket.create_connection(("127.0.0.1", urlsplit(bidder.bid_url).port or 443), timeout=10) as plain:
            with self.rig.tls.wrap_socket(plain, server_hostname="127.0.0.1") as secure:
                return secure.getpeercert(binary_form=True)

    def roll(self) -> None:
        """Restarts every node with deploy/roll.py, and notes each from the line that names it to the next."""
        restart = """sh -c '"$0" cluster stop {name} && "$0" cluster start {name}' """ + self.rig.launcher
        urls = [node.url for node in self.rig.nodes()]
        roles = {node.name: node.role for node in self.rig.nodes()}
        command = [sys.executable, str(self.rig.home / "deploy/roll.py"), "--restart", restart, *urls]
        with subprocess.Popen(command, env=self.rig.node_environment, stdout=subprocess.PIPE, text=True) as roll:
            with ExitStack() as turn:
                for line in roll.stdout or ():
                    if line.startswith("Restarting "):
                        turn.close()
                        name = line.split()[1]
                        turn.enter_context(self.noted("task", f"roll of a {roles[name]} node", name))
                        turn.enter_context(self.noted("fault", "kill", name))
        if roll.returncode:
            raise Mishap(f"roll.py exited {roll.returncode}")
