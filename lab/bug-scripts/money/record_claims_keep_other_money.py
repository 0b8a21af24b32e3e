"""A backlog of wins delays only the money that those wins could claim (R3, M27, M10).

A bidder spools a backlog of wins of 1,100 dear campaigns, and is killed just after it has begun to forward them, so
that its claims stand. Last in its spool are a cheap win of `lease` and a repeat of a charged win of `repeat`. Both
campaigns also have lost bids, `lease` in another region too, and `none` has only those. When `none` holds nothing,
`lease` may hold one bid and `repeat` nothing. With --control the bidder is left to forward them all.
"""

import socket
import time
from decimal import Decimal
from urllib.parse import urlsplit

from lib.check import Failure, eventually, in_parallel, require, run
from lib.cluster import Node, local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign, request
from lib.refusals import CONTROL, await_empty_spool, leaders, metric, sleep_until, spend_lines

WINDOW_S = 30
DEAR = [f"dear-{number}" for number in range(1100)]
WATCHED = ["lease", "repeat", "none"]


def pipeline(bidder: Node, notices: list[str]) -> socket.socket:
    connection = socket.create_connection(("127.0.0.1", urlsplit(bidder.bid_url).port))
    connection.sendall("".join(f"GET {notice} HTTP/1.1\r\nHost: x\r\n\r\n" for notice in notices).encode())
    return connection


def check() -> str:
    with local_cluster(regions=2, rtt="150", window_s=WINDOW_S, options=["--ledgers", "1"]) as cluster:
        cluster.create([campaign(name, cpm="50") for name in DEAR] + [campaign(name, cpm="1") for name in WATCHED])
        exchange, (leader,) = Exchange(cluster), leaders(cluster)
        (near,) = cluster.bidders_in(leader.region)
        (far,) = (bidder for bidder in cluster.bidders if bidder != near)
        exchange.warm_up(DEAR[-1], *WATCHED)
        time.sleep(3)

        def page(bidder: Node, name: str, imps: int) -> list:
            body = request(name) | {
                "imp": [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(imps)]
            }
            return eventually(lambda: exchange.ask(bidder, name, body).bids, 10)

        backlog = [bid for bids in in_parallel(lambda name: page(far, name, 60), DEAR, 4) for bid in bids]
        page(near, "lease", 100)
        began = time.monotonic()
        cheap = {name: page(far, name, 100) for name in WATCHED}
        require(exchange.notify(near, cheap["repeat"][0].notice()).status == 204, "a win was not acknowledged")
        for name in WATCHED:
            cluster.api("PATCH", f"/v1/campaigns/{name}", {"status": "paused"})
        sleep_until(began + WINDOW_S - 3)

        cluster.cli("cluster", "cut", far.name, "broker")
        notices = [bid.notice() for bid in backlog]
        connections = [pipeline(far, notices[start : start + 800]) for start in range(0, len(notices), 800)]
        time.sleep(1)
        for name in ("lease", "repeat"):
            connections.append(pipeline(far, [cheap[name][0].notice()]))
        require(connections[-1].recv(12) == b"HTTP/1.1 503", "the last win was not spooled")
        cluster.heal()
        require(
            eventually(lambda: metric(cluster, leader, "tamberlane_ledger_win_log_bytes") > 5000, 20, 0.01),
            "nothing was forwarded",
        )
        if CONTROL:
            await_empty_spool(cluster, far)
        else:
            time.sleep(0.3)
            cluster.kill(far)

        require(eventually(lambda: not cluster.spend("none")["held"], WINDOW_S + 30, 0.5), "`none` keeps its money")
        time.sleep(2)
        held = {name: cluster.spend(name)["held"] for name in WATCHED}
        recorded = sum(line["wins"] for line in spend_lines(cluster).values())
        print(f"{recorded} of {len(backlog) + 2} wins are on record; held: {held}", flush=True)
        if held["lease"] > Decimal("0.001") or held["repeat"]:
            raise Failure(
                f"2 s after `none` was free, `lease` holds ${held['lease']} for a waiting win of $0.001, "
                f"and `repeat` ${held['repeat']} for the repeat of a charged one"
            )
        return "no money waits but that of waiting wins"


run(check)
