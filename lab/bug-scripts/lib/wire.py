"""Raw HTTP connections, for the checks of the bid address."""

import json
import re
import socket
import ssl
import struct
import sys
import time
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from urllib.parse import urlsplit

from lib.check import eventually, require
from lib.client import path_and_query
from lib.cluster import Cluster, Node
from lib.fixtures import request

CONTROL = "--control" in sys.argv
SO_TIMESTAMPNS = 35


def port_of(url: str) -> int:
    return urlsplit(url).port


def bid_request(bidder: Node, campaign: str, headers: str = "", imps: list | None = None, **fields) -> bytes:
    body = json.dumps(request(campaign, **fields) | ({"imp": imps} if imps else {})).encode()
    head = f"POST {path_and_query(bidder.bid_url)} HTTP/1.1\r\nHost: x\r\n{headers}Content-Length: {len(body)}\r\n\r\n"
    return head.encode() + body


def notice_request(bid: dict, headers: str = "") -> bytes:
    target = path_and_query(bid["burl"].replace("${AUCTION_PRICE}", str(bid["price"])))
    return f"GET {target} HTTP/1.1\r\nHost: x\r\n{headers}\r\n".encode()


@dataclass
class Answer:
    status: int  # 0 if the connection ended first
    headers: dict[str, str]
    body: bytes
    arrived: float  # time.time(), by the kernel's stamp on a plain connection

    def json(self) -> dict:
        gzipped = self.headers.get("content-encoding") == "gzip"
        return json.loads(zlib.decompress(self.body, 31) if gzipped else self.body)

    def bids(self) -> list[dict]:
        return [bid for seat in self.json()["seatbid"] for bid in seat["bid"]] if self.status == 200 else []


class Wire:
    """One connection to a port of this machine, which sends what it is given."""

    def __init__(
        self, port: int, tls: bool = False, timeout_s: float = 20, receive_bytes: int = 0, host: str = "127.0.0.1"
    ) -> None:
        self.socket = socket.socket()
        self.socket.settimeout(timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        if receive_bytes:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_bytes)
        self.socket.connect((host, port))
        self.tls = tls
        if tls:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            self.socket = context.wrap_socket(self.socket)
        self.unread = b""
        self.arrived = 0.0

    def send(self, data: bytes) -> float:
        """Returns a time by which the bytes had left."""
        self.socket.sendall(data)
        return time.time()

    def ask(self, data: bytes) -> Answer:
        self.send(data)
        return self.answer()

    def answer(self) -> Answer:
        try:
            while b"\r\n\r\n" not in self.unread:
                self._read()
            head, _, self.unread = self.unread.partition(b"\r\n\r\n")
            first, *lines = head.decode("latin-1").split("\r\n")
            require(first.startswith("HTTP/1."), f"not a status line: {first[:60]!r}")
            headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
            length = 0 if first[9:12] == "204" else int(headers.get("content-length", 0))
            while len(self.unread) < length:
                self._read()
        except (OSError, EOFError):
            return Answer(0, {}, b"", time.time())
        body, self.unread = self.unread[:length], self.unread[length:]
        return Answer(int(first[9:12]), headers, body, self.arrived)

    def _read(self) -> None:
        data, stamps = (self.socket.recv(65536), []) if self.tls else self.socket.recvmsg(65536, 64)[:2]
        if not data:
            raise EOFError
        seconds, nanos = struct.unpack("ll", stamps[0][2]) if stamps else (time.time(), 0)
        self.arrived = seconds + nanos / 1e9
        self.unread += data

    def close(self) -> None:
        self.socket.close()

    def reset(self) -> None:
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.socket.close()


def get_bids(bidder: Node, campaign: str, count: int, port: int = 0) -> list[dict]:
    wire, bids = Wire(port or port_of(bidder.bid_url), not port and bidder.bid_url.startswith("https")), []
    until = time.monotonic() + 60
    while len(bids) < count:
        require(time.monotonic() < until, f"only {len(bids)} of {count} bids in 60 s")
        answer = wire.ask(bid_request(bidder, campaign, tmax=5000))
        require(answer.status in (200, 204), f"a bid request got {answer.status}")
        bids += answer.bids()
        time.sleep(0 if answer.status == 200 else 0.05)
    wire.close()
    return bids


def on_record(cluster: Cluster, campaign: str, bids: Sequence[dict], seconds: float = 8) -> int:
    """How many of these bids the win log has, once it has all or the time is up."""
    ids = {bid["id"] for bid in bids}
    found = lambda: len(ids & {line["bid_id"] for line in cluster.wins(campaign)})
    eventually(lambda: found() == len(ids), seconds, 0.5)
    return found()


def metric(cluster: Cluster, node: Node, pattern: str) -> float:
    lines = cluster.client.call("GET", node.url + "/metrics").text.splitlines()
    return sum(float(line.rpartition(" ")[2]) for line in lines if re.match("tamberlane_bidder_" + pattern, line))
