"""A backlog of wins whose claims stand."""

import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager
from urllib.parse import urlsplit

from lib.check import eventually, require
from lib.cluster import Cluster, local_cluster
from lib.exchange import Bid, Exchange
from lib.fixtures import request
from lib.refusals import leaders, metric

WINDOW_S = 25


class Backlog:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.exchange, (self.leader,) = cluster, Exchange(cluster), leaders(cluster)
        (self.near,) = cluster.bidders_in(self.leader.region)
        (self.far,) = (bidder for bidder in cluster.bidders if bidder != self.near)

    def bids(self, name: str, count: int) -> list[Bid]:
        made: list[Bid] = []
        while len(made) < count:
            imps = [{"id": str(n), "banner": {"w": 300, "h": 250}} for n in range(min(100, count - len(made)))]
            more = eventually(lambda: self.exchange.ask(self.near, name, request(name) | {"imp": imps}).bids, 20)
            require(more, f"setup: {name} does not bid")
            made += more
        return made

    def pause(self, *names: str) -> None:
        for name in names:
            self.cluster.api("PATCH", f"/v1/campaigns/{name}", {"status": "paused"})

    def spool(self, ahead: list[Bid], last: list[Bid]) -> None:
        """Cuts the far bidder off, and sends it these wins."""

        def send(bids: list[Bid]) -> socket.socket:
            connection = socket.create_connection(("127.0.0.1", urlsplit(self.far.bid_url).port), 30)
            connection.sendall("".join(f"GET {bid.notice()} HTTP/1.1\r\nHost: x\r\n\r\n" for bid in bids).encode())
            return connection

        self.cluster.cli("cluster", "cut", self.far.name, "broker")
        self.connections = [send(ahead[start : start + 800]) for start in range(0, len(ahead), 800)]
        time.sleep(1)
        self.connections += [send(last)] if last else []
        require(self.connections[-1].recv(12) == b"HTTP/1.1 503", "setup: the last win was not spooled")

    def forward_some(self) -> None:
        """Its death only keeps the backlog waiting on a machine of any speed."""
        before = metric(self.cluster, self.leader, "tamberlane_ledger_win_log_bytes")
        self.cluster.heal()
        grown = lambda: metric(self.cluster, self.leader, "tamberlane_ledger_win_log_bytes") > before + 5000
        require(eventually(grown, 20, 0.01), "setup: nothing was forwarded")
        time.sleep(0.3)
        self.cluster.kill(self.far)

    def await_lapse(self, name: str) -> None:
        free = eventually(lambda: not self.cluster.spend(name)["held"], WINDOW_S + 40, 0.5)
        require(free, f"`{name}`, which has no win, keeps its money")


@contextmanager
def backlog() -> Iterator[Backlog]:
    with local_cluster(regions=2, rtt="150", window_s=WINDOW_S, options=["--ledgers", "1"]) as cluster:
        yield Backlog(cluster)
