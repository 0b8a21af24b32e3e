"""A steady stream of new wins on one connection, which a kill of its bidder ends."""

import fcntl
import socket
import struct
import termios
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit

from lib.check import require
from lib.cluster import Cluster, Node, local_cluster
from lib.exchange import Bid
from lib.fixtures import campaign
from lib.refusals import await_empty_spool
from lib.stress import many_bids

RATE, SECONDS, MARGIN_S = 1000, 4, 0.05


class Stream:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self._age_by_id: dict[str, float] = {}

    @property
    def bidder(self) -> Node:
        """It is 150 ms from the ledger."""
        return next(each for each in self.cluster.bidders if each.region != self.cluster.ledgers[0].region)

    def bids(self) -> list[Bid]:
        return many_bids(self.cluster, "new", RATE * SECONDS)

    def send_and_kill(self, bids: list[Bid]) -> None:
        """A win has arrived once the bidder's kernel has acknowledged its last byte."""
        address, ends, arrivals = urlsplit(self.bidder.bid_url), [0], []
        with socket.create_connection((address.hostname, address.port)) as link:
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            began = time.monotonic()
            for place, bid in enumerate(bids):
                time.sleep(max(0, began + place / RATE - time.monotonic()))
                link.sendall(text := f"GET {bid.notice()} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
                ends.append(ends[-1] + len(text))
                with suppress(BlockingIOError):
                    link.recv(1 << 20, socket.MSG_DONTWAIT)
                (unacknowledged,) = struct.unpack("i", fcntl.ioctl(link, termios.TIOCOUTQ, bytes(4)))
                while len(arrivals) <= place and ends[len(arrivals) + 1] <= ends[-1] - unacknowledged:
                    arrivals.append(time.monotonic())
            killed = time.monotonic()
            self.cluster.kill(self.bidder)
        self._age_by_id |= {bid.id: killed - at for bid, at in zip(bids, arrivals) if killed - at > MARGIN_S}

    def require_none_lost(self) -> str:
        time.sleep(5)
        await_empty_spool(self.cluster, self.bidder)
        logged = {win["bid_id"] for win in self.cluster.wins("new")}
        lost = [age for id, age in self._age_by_id.items() if id not in logged]
        figure = f"{len(lost)} of {len(self._age_by_id)} wins on a connection with no repeat were lost"
        require(not lost, f"{figure}; they had arrived up to {max(lost, default=0):.2f} s before a kill")
        return figure


@contextmanager
def stream() -> Iterator[Stream]:
    with local_cluster(regions=2, rtt="150", options=["--ledgers", "1", "--bidder-threads", "1"]) as cluster:
        cluster.create([campaign("new")])
        yield Stream(cluster)
