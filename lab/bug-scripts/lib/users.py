"""A one-region fleet with a profiles node, and a Redis of the script's own on loopback."""

import json
import shutil
import socket
import subprocess
import time
import uuid
from contextlib import contextmanager, suppress
from urllib.parse import quote

from lib.check import eventually, in_parallel, require
from lib.fixtures import campaign
from lib.fleet import CONTROL, Node, fleet_folder

__all__ = ["CONTROL", "Redis", "RedisError", "blocking", "capped", "filler", "new_id", "shop", "targeting"]

TEXT = {"Content-Type": "text/plain"}


def new_id() -> str:
    return str(uuid.uuid4())


def filler(count: int, prefix: str = "f") -> list[str]:
    return [f"{prefix}{number:012d}x" for number in range(count)]


def capped(name: str, impressions: int = 1, per: str = "24h", **fields) -> dict:
    return campaign(name, frequency_caps=[{"impressions": impressions, "per": per}], **fields)


def blocking(name: str, audience: str) -> dict:
    return campaign(name, targeting={"properties": [f"{name}.example"], "blocked_audiences": [audience]})


def targeting(name: str, audience: str) -> dict:
    return campaign(name, targeting={"properties": [f"{name}.example"], "audiences": [audience]})


class RedisError(Exception):
    pass


class Redis:
    def __init__(self, folder, port: int, *options: str) -> None:
        self.folder, self.port, self.options, self.process = folder, port, options, None
        self.address = f"127.0.0.1:{port}"
        folder.mkdir()

    def start(self, *more: str, env=None) -> None:
        server = shutil.which("valkey-server") or shutil.which("redis-server")
        require(server, "this check needs valkey-server or redis-server")
        argv = [server, "--bind", "127.0.0.1", "--port", str(self.port), "--dir", self.folder, "--save", ""]
        with (self.folder / "log").open("ab") as log:
            self.process = subprocess.Popen(
                [*argv, *self.options, *more], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env
            )
        require(eventually(self.answers, 60, 0.02), "the store did not start")

    def answers(self) -> bool:
        with suppress(OSError, RedisError):
            return self.process.poll() is None and self("PING") == b"PONG"
        return False

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def info(self, name: str) -> str:
        return dict(line.split(":", 1) for line in self("INFO").decode().splitlines() if ":" in line)[name]

    def __call__(self, *words):
        words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
        with socket.create_connection(("127.0.0.1", self.port), 30) as link, link.makefile("rb") as answer:
            link.sendall(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words))
            return self._read(answer)

    def _read(self, answer):
        line = answer.readline()
        kind, rest = line[:1], line[1:-2]
        if kind == b"$":
            return None if rest == b"-1" else answer.read(int(rest) + 2)[:-2]
        if kind == b"*":
            return [self._read(answer) for _ in range(int(rest))]
        if kind in (b"+", b":"):
            return int(rest) if kind == b":" else rest
        raise RedisError(rest.decode())


class Shop:
    def __init__(self, fleet) -> None:
        self.fleet, self.stores = fleet, []

    def redis(self, *options: str) -> Redis:
        self.stores.append(Redis(self.fleet.dir / f"store-{len(self.stores)}", self.fleet.free_port(), *options))
        self.stores[-1].start()
        return self.stores[-1]

    def lay_out(self, store: Redis | None = None, ledgers: int = 1, **shape) -> None:
        fleet = self.fleet
        fleet.lay_out(ledgers=ledgers, **shape)
        ports = {port: fleet.free_port() for port in ("http_port", "link_port")}
        self.profiles = Node("east-profiles-1", "profiles", ports, fleet.release)
        fleet.nodes.append(self.profiles)
        fleet.settings |= {"user_key_file": "secrets/user-key", "profiles": [fleet.entry(self.profiles)]}
        if store:
            fleet.settings["regions"][0]["profile_store"] = store.address
        fleet.save()
        fleet.cli("config", "keygen", fleet.file)

    def found(self, store: Redis | None = None, **shape) -> None:
        self.lay_out(store, **shape)
        in_parallel(lambda node: self.fleet.prepare(node, "init"), self.fleet.ledgers)
        self.fleet.start(*self.fleet.nodes)

    def restore(self, backup) -> None:
        """As docs/ledger.md says, which keeps the profiles node's folder."""
        self.fleet.stop(self.profiles)
        self.fleet.restore(backup)
        self.fleet.operate("bidding", "start")

    def upload(self, audience: str, ids: list[str], query: str = "", wait: bool = True, at=None) -> dict:
        body = "\n".join(ids).encode() + b"\n"
        answer = self.fleet.api("PUT", f"/v1/audiences/{audience}/members{query}", body, TEXT, at=at).json()
        if wait:
            self.until_ready(audience)
        return answer

    def try_upload(self, audience: str, ids: list[str], headers={}, at=None):
        body = "\n".join(ids).encode() + b"\n"
        return self.fleet.admin("PUT", f"/v1/audiences/{audience}/members", body, TEXT | headers, at=at)

    def audience(self, audience: str, at=None) -> dict:
        return self.fleet.api("GET", f"/v1/audiences/{audience}", at=at).json()

    def until_ready(self, audience: str, seconds: float = 120) -> None:
        require(eventually(lambda: self.audience(audience)["ready"], seconds), f"set-up: {audience} is not ready")

    def erase(self, user: str, at=None):
        return self.fleet.api("DELETE", f"/v1/users/{quote(user, safe='')}", at=at)

    @staticmethod
    def fields(user) -> dict:
        """A user is a device's id, or the request's own fields."""
        return user if isinstance(user, dict) else {"device": {"ifa": user}}

    def ask(self, name: str, user, bidder=None) -> list:
        return self.fleet.ask(name, bidder, **self.fields(user))

    def bid(self, name: str, user, bidder=None, seconds: float = 40):
        bids = eventually(lambda: self.ask(name, user, bidder), seconds, 0.02)
        require(bids, f"set-up: {name} made no bid for {json.dumps(user)} in {seconds} s")
        return bids[0]

    def win(self, name: str, user, bidder=None):
        bid = self.bid(name, user, bidder)
        require(self.fleet.bill([bid], bidder) == {204: 1}, "set-up: a win was not acknowledged")
        return bid

    def count(self, name: str, user, tries: int = 40, bidder=None) -> int:
        """How many of so many requests get a bid. No bid is billed."""
        return sum(bool(self.ask(name, user, bidder) or time.sleep(0.01)) for _ in range(tries))


@contextmanager
def shop():
    with fleet_folder() as fleet:
        made = Shop(fleet)
        try:
            yield made
        finally:
            for store in made.stores:
                store.kill()
