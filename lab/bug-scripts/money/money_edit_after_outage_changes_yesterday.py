"""A new budget applies from today on, and leaves yesterday's line alone (A3, M29, M33).

Three of five ledger nodes are frozen from 16 s before midnight until 10 s after. From 8 s after midnight, clients
retry a cut of each of 20 campaigns to $0. `--control` ends the outage 5 s before they start. Needs libfaketime.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from lib.check import eventually, in_parallel, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL, deliver, environment, faketime, one_bid, shift_to_midnight_in, sleep_until
from lib.refusals import admin_at, leaders

NAMES = [f"c{number}" for number in range(20)]


def check() -> str:
    shift = shift_to_midnight_in(65)
    midnight = -(-(int(time.time()) + shift) // 86_400) * 86_400 - shift
    with environment(faketime(f"+{shift}")), local_cluster(options=["--bidder-threads", "1"]) as cluster:
        bidder = cluster.bidders[0]
        cluster.create([campaign(name, "100", time_zone="UTC") for name in ["warm", *NAMES]])
        in_parallel(lambda name: deliver(cluster, bidder, one_bid(cluster, bidder, name), "2.00"), NAMES)
        for number, ledger in enumerate(cluster.ledgers * 3):
            admin_at(cluster, ledger, "PATCH", "/v1/campaigns/warm", {"daily_budget": str(number)})
        yesterday = cluster.spend("warm")["day"]
        (leader,) = leaders(cluster)
        require(time.time() < midnight - 16, "setup: too slow")

        def cut(number: int) -> bool:
            sleep_until(midnight + 8 + number * 0.02)
            ledger, path = cluster.ledgers[number % 5], f"/v1/campaigns/{NAMES[number]}"
            return eventually(lambda: admin_at(cluster, ledger, "PATCH", path, {"daily_budget": "0"}).status == 200, 40)

        sleep_until(midnight - 16)
        with ThreadPoolExecutor(len(NAMES)) as clients:
            cuts = clients.map(cut, range(len(NAMES)))
            with ExitStack() as outage:
                for ledger in [leader, *(each for each in cluster.ledgers if each != leader)][:3]:
                    outage.enter_context(ledger.frozen())
                sleep_until(midnight + (3 if CONTROL else 10))
            require(all(cuts), "setup: a cut was never confirmed")
        lines = [cluster.api("GET", f"/v1/campaigns/{name}/spend?day={yesterday}").json() for name in NAMES]
        changed = [line for line in lines if line["budget"] != "100.00"]
        figure = f"{len(changed)} of {len(NAMES)} cuts sent after midnight changed the budget of {yesterday}"
        if changed:
            figure += f", which now shows ${changed[0]['charged']} charged against ${changed[0]['budget']}"
        require(not changed, figure)
        return figure


run(check)
