"""Asks a bidder for its decisions."""

import json
import re
import socket
from typing import NamedTuple

from builds import Build
from inputs import Request

PATIENCE_SECONDS = 30


class Decision(NamedTuple):
    """It leaves out what is drawn or signed: the creative, the bid's id and its URLs."""

    status: int
    detail: str

    def kind(self) -> str:
        return {200: "bid", 204: "no bid"}.get(self.status, str(self.status))


class Asker:
    def __init__(self, build: Build) -> None:
        self.build = build
        self.dial()

    def dial(self) -> None:
        self.socket = socket.create_connection(("127.0.0.1", self.build.port), PATIENCE_SECONDS)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.answers = self.socket.makefile("rb")

    def send(self, requests: list[Request]) -> None:
        head = b"POST %s HTTP/1.1\r\nHost: bidder\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
        paths = self.build.paths
        self.socket.sendall(b"".join(head % (paths[name].encode(), len(body)) + body for name, body in requests))

    def receive(self) -> Decision:
        first = self.answers.readline()
        if not first:
            raise RuntimeError(f"{self.build.name} closed a connection")
        status, length = int(first.split()[1]), 0
        while line := self.answers.readline().strip():
            name, _, value = line.partition(b":")
            length = int(value) if name.lower() == b"content-length" else length
        body = self.answers.read(length)
        if status != 200:
            return Decision(status, re.sub(r"byte \d+", "byte N", body.decode().strip()))
        response = json.loads(body)
        bids = (bid for seat in response["seatbid"] for bid in seat["bid"])
        terms = [[bid.get(field) for field in ("impid", "cid", "price", "dealid", "exp", "mtype")] for bid in bids]
        return Decision(status, json.dumps([response["id"], terms]))


def ask(askers: list[Asker], requests: list[Request]) -> list[tuple[Decision, ...]]:
    """For each request, every bidder's decision."""
    for asker in askers:
        asker.send(requests)
    return list(zip(*([asker.receive() for _ in requests] for asker in askers)))
