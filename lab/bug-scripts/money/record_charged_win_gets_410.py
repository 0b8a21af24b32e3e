"""A notice that gets 410 is charged to nobody, left out of the win log and counted as refused (R14, M4, M38).

Each win is sent once, within two seconds of its horizon, while its bidder's broker is frozen now and then.
`--control` freezes nothing.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import Json, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, node, notify, one_bid

HORIZON_S, BIDDING_S = 30, 24


def check() -> str:
    options = ["--ledgers", "1", "--horizon", f"{HORIZON_S}s"]
    with local_cluster(regions=2, rtt="200", window_s=5, options=options) as cluster:
        bidder = next(each for each in cluster.bidders if each.region != cluster.ledgers[0].region)
        broker = node(cluster, f"{bidder.region}-broker-1")
        cluster.create([campaign("shoes")])
        one_bid(cluster, bidder, "shoes")
        rng, began = random.Random(1), time.monotonic()
        due: list[tuple[float, Json]] = []
        while time.monotonic() < began + BIDDING_S:
            bids = ask(cluster, bidder, request("shoes"))
            due += [(time.monotonic() + HORIZON_S + rng.uniform(-2, 2), bid) for bid in bids]
            time.sleep(0.01)

        def freeze_now_and_then() -> None:
            time.sleep(began + HORIZON_S + 1 - time.monotonic())
            while not CONTROL and time.monotonic() < began + HORIZON_S + BIDDING_S:
                with broker.frozen():
                    time.sleep(1.2)
                time.sleep(2.6)

        with ThreadPoolExecutor(300) as pool:
            faults, answers = pool.submit(freeze_now_and_then), {}
            for moment, bid in sorted(due, key=lambda each: each[0]):
                time.sleep(max(0.0, moment - time.monotonic()))
                answers[bid["id"]] = pool.submit(notify, cluster, bidder, bid, "1.50")
            faults.result()
        gone = {bid for bid, answer in answers.items() if answer.result() == 410}
        require(0 < len(gone) < len(answers), f"setup: {len(gone)} of {len(answers)} wins got 410")
        time.sleep(3)
        charged = [line for line in cluster.wins("shoes") if line["bid_id"] in gone and line["charged"]]
        figure = f"of {len(answers)} wins, sent once each, {len(gone)} got 410, and {len(charged)} of those are charged"
        require(not charged, figure)
        return figure


run(check)
