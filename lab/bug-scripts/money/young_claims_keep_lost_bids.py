"""A backlog of wins delays only the money that those wins could claim (R3, M27, M10).

One bidder loses 30,000 bids. Most of a window later it makes 30,000 more, which win at another bidder, as does one
old bid of another campaign. That bidder spools the wins, and is killed just after it has begun to forward them. When
the lost bids' money is due back, only what the waiting wins reserved may be held. With --control it forwards them all.
"""

import socket
import time
from decimal import Decimal
from urllib.parse import urlsplit

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.exchange import Bid, Exchange
from lib.fixtures import campaign, request
from lib.refusals import CONTROL, await_empty_spool, leaders, metric, sleep_until

WINDOW_S, BIDS, PRICE = 90, 30_000, Decimal("0.002")


def check() -> str:
    with local_cluster(regions=2, rtt="150", window_s=WINDOW_S, options=["--ledgers", "1"]) as cluster:
        cluster.create([campaign("sale"), campaign("none"), campaign("slow")])
        exchange, (leader,) = Exchange(cluster), leaders(cluster)
        (near,) = cluster.bidders_in(leader.region)
        (far,) = (bidder for bidder in cluster.bidders if bidder != near)
        exchange.get_bid("sale", near)

        def many(name: str, count: int) -> list[Bid]:
            body = request(name) | {"imp": [{"id": str(n), "banner": {"w": 300, "h": 250}} for n in range(100)]}
            bids: list[Bid] = []
            while len(bids) < count:
                bids += eventually(lambda: exchange.ask(near, name, body).bids, 10)
            return bids

        many("sale", BIDS)
        many("none", 100)
        slow = exchange.get_bid("slow", near)
        lost = time.monotonic()
        sleep_until(lost + WINDOW_S - 25)
        notices = [bid.notice() for bid in many("sale", BIDS)]
        for name in ("sale", "none"):
            cluster.api("PATCH", f"/v1/campaigns/{name}", {"status": "paused"})

        cluster.cli("cluster", "cut", far.name, "broker")
        connections = []
        for start in range(0, len(notices), 800):
            connections.append(socket.create_connection(("127.0.0.1", urlsplit(far.bid_url).port)))
            heads = (f"GET {notice} HTTP/1.1\r\nHost: x\r\n\r\n" for notice in notices[start : start + 800])
            connections[-1].sendall("".join(heads).encode())
        time.sleep(1)
        connections.append(socket.create_connection(("127.0.0.1", urlsplit(far.bid_url).port)))
        connections[-1].sendall(f"GET {slow.notice()} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
        require(connections[-1].recv(12) == b"HTTP/1.1 503", "setup: the last win was not spooled")
        time.sleep(1)
        cluster.heal()
        forwards = eventually(lambda: metric(cluster, leader, "tamberlane_ledger_win_log_bytes") > 5000, 20, 0.01)
        require(forwards, "setup: nothing was forwarded")
        if CONTROL:
            await_empty_spool(cluster, far)
        else:
            time.sleep(0.3)
            cluster.kill(far)

        require(eventually(lambda: not cluster.spend("none")["held"], WINDOW_S, 0.5), "`none` keeps its money")
        time.sleep(10)
        spend = cluster.spend("sale")
        waiting = (len(notices) - spend["wins"]) * PRICE
        shown = f"10 s after the lost bids' money was due, ${spend['held']} is held for waiting wins of ${waiting}"
        if spend["held"] > waiting:
            eventually(lambda: cluster.spend("sale")["held"] <= waiting, 2 * WINDOW_S, 1)
            require(False, f"{shown}, until {time.monotonic() - lost:.0f} s after those bids")
        return shown


run(check)
