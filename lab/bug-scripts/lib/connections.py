"""Plain connections to a bidder, and many bids at a time."""

import json
import socket
import sys
from urllib.parse import urlsplit

from lib.check import eventually, require
from lib.client import path_and_query
from lib.cluster import Cluster, Node
from lib.exchange import Bid, Exchange
from lib.fixtures import request

CONTROL = "--control" in sys.argv


def connect(bidder: Node, timeout_s: float = 20) -> socket.socket:
    return socket.create_connection(("127.0.0.1", urlsplit(bidder.bid_url).port), timeout_s)


def bid_request(bidder: Node, campaign: str, tmax: int) -> bytes:
    body = json.dumps(request(campaign, tmax=tmax))
    head = f"POST {path_and_query(bidder.bid_url)} HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body)}\r\n\r\n"
    return (head + body).encode()


def win_request(bid: Bid) -> bytes:
    return f"GET {bid.notice()} HTTP/1.1\r\nHost: x\r\n\r\n".encode()


def ask(connection: socket.socket, message: bytes) -> int:
    """The status of an answer that fits one read, or 0 if there is none."""
    try:
        connection.sendall(message)
        return int(connection.recv(65536)[9:12] or 0)
    except OSError:
        return 0


def many_bids(cluster: Cluster, bidder: Node, campaign: str, count: int) -> list[Bid]:
    exchange, bids = Exchange(cluster), []
    imps = [{"id": str(n), "banner": {"w": 300, "h": 250}} for n in range(100)]

    def enough() -> bool:
        bids.extend(exchange.ask(bidder, campaign, request(campaign, tmax=5000) | {"imp": imps}).bids)
        exchange.auctions.clear()
        return len(bids) >= count

    require(eventually(enough, 120, 0.001), f"only {len(bids)} of {count} bids")
    return bids[:count]


def metric(cluster: Cluster, node: Node, name: str) -> float:
    lines = cluster.client.call("GET", node.url + "/metrics").text.splitlines()
    return sum(float(line.rpartition(" ")[2]) for line in lines if line.startswith(name))
