"""A7, X16: a price that was cut while its campaign was paused must hold from the first bid after the resume.

200 campaigns on one site are paused and cut from 50.00 to 1.00. Five seconds later they are resumed one by one, while
an import changes other campaigns' creatives. With --control the cut comes five seconds before the pause.
"""

import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import require, run
from lib.client import JSON
from lib.cluster import Cluster, local_cluster
from lib.exchange import Exchange, bids_in
from lib.fixtures import banner, campaign, request

CONTROL = "--control" in sys.argv
NAMES = [f"shop{n}" for n in range(200)]
OTHERS = 10_000
ROUNDS = 4
OLD, NEW = 50, 1


def store(cluster: Cluster, cpm: int, status: str) -> None:
    shared = {"properties": ["shop.example"]}
    cluster.create([campaign(name, cpm=str(cpm), status=status, targeting=shared) for name in NAMES])


def change_others(cluster: Cluster, text: str) -> None:
    cluster.create([campaign(f"other{n}", creatives=[banner(markup=f"<b>{text}</b>")]) for n in range(OTHERS)])


def prices_bid(cluster: Cluster, stop: threading.Event) -> list[int]:
    prices, body = [], json.dumps(request("shop")).encode()
    while not stop.wait(0.0005):
        prices += [bid.cpm for bid in bids_in(cluster.client.call("POST", cluster.bidders[0].bid_url, body, JSON))]
    return prices


def one_round(cluster: Cluster, number: int) -> list[int]:
    store(cluster, OLD, "active")
    time.sleep(2)
    exchange = Exchange(cluster)
    exchange.deliver(exchange.get_bid("shop").notice())
    store(cluster, *((NEW, "active") if CONTROL else (OLD, "paused")))
    time.sleep(5 if CONTROL else 1)
    store(cluster, NEW, "paused")
    time.sleep(5)
    stop = threading.Event()
    with ThreadPoolExecutor(2) as pool:
        prices = pool.submit(prices_bid, cluster, stop)
        try:
            others = pool.submit(change_others, cluster, f"round {number}")
            for name in NAMES:
                cluster.api("PATCH", f"/v1/campaigns/{name}", {"status": "active"})
            others.result()
            time.sleep(1)
        finally:
            stop.set()
    print(f"round {number}: {prices.result().count(OLD)} of {len(prices.result())} bids at the old price", flush=True)
    return prices.result()


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        change_others(cluster, "first")
        prices = [price for number in range(ROUNDS) for price in one_round(cluster, number)]
    require(prices, "no campaign bid after its resume")
    result = f"{prices.count(OLD)} of {len(prices)} bids were at {OLD}.00, over 5 s after the cut to {NEW}.00"
    require(OLD not in prices, result)
    return result


run(check)
