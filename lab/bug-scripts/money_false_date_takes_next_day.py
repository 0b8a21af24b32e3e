#!/usr/bin/env python3
"""What was bid under a false date on one real day leaves the next real day its budget (L18, L19, R26).

The ledger's clock leaps ahead, and a campaign spends the real day's budget under the false date. Then either the clock
is put right and the fleet is down overnight, or, with --midnight, it is put right just after the real midnight, which
takes 8 minutes. With --control the clock stays right. Needs libfaketime.
"""

import sys
import time

from lib.check import eventually, require, run
from lib.cluster import Cluster, local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign
from money_common import CONTROL, environment, faketime, shift_to_midnight_in, sleep_until

BIDS, LEAP_S, OUTAGE_S = 100, 300 * 86_400, 12 * 3600
OVER_MIDNIGHT = "--midnight" in sys.argv
MIDNIGHT_S = 390 if OVER_MIDNIGHT else 3 * 3600


def restart(cluster: Cluster, nodes: list, shift_s: int) -> None:
    cluster.kill(*nodes)
    with environment(faketime(f"+{shift_s}")):
        for each in nodes:
            cluster.start(each)
    time.sleep(3)


def win_all(cluster: Cluster) -> int:
    exchange, (bidder,), count = Exchange(cluster), cluster.bidders, 0
    while count < BIDS and (bids := eventually(lambda: exchange.ask(bidder, "sale").bids, 45)):
        exchange.deliver(bids[0].notice())
        count += 1
    return count


def check() -> str:
    midnight, shift = time.time() + MIDNIGHT_S, shift_to_midnight_in(MIDNIGHT_S)
    with (
        environment(faketime(f"+{shift}")),
        local_cluster(regions=1, rtt="0", window_s=10, options=["--ledgers", "1"]) as cluster,
    ):
        cluster.create([campaign("sale", budget="0.2", time_zone="UTC")])
        first_day = cluster.spend("sale")["day"]
        restart(cluster, cluster.ledgers, shift + (0 if CONTROL else LEAP_S))
        require(CONTROL or cluster.spend("sale")["day"] != first_day, "setup: the date did not leap")
        require(win_all(cluster) == BIDS, "setup: the first day did not spend its budget")
        require(time.time() < midnight - 300, "setup: midnight came too soon")
        if OVER_MIDNIGHT:
            sleep_until(midnight + 5)
            restart(cluster, cluster.ledgers, shift)
        else:
            restart(cluster, cluster.ledgers, shift)
            require(cluster.spend("sale")["day"] == first_day, "setup: the date did not come back")
            time.sleep(30)
            nodes = [each for role in ("ledger", "broker", "bidder") for each in cluster.nodes if each.role == role]
            restart(cluster, nodes, shift + OUTAGE_S)
        count, spend = win_all(cluster), cluster.spend("sale")
        problems = [each["code"] for each in cluster.api("GET", "/v1/campaigns/sale/funnel").json()["problems"]]
        shown = f"{first_day} made {BIDS} bids, and {spend['day']} made {count} of {BIDS}, with the problems {problems}"
        require(count == BIDS, shown)
        return shown


run(check)
