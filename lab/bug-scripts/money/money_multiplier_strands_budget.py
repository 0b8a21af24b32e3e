"""An `asap` campaign's money goes where it can pay for a waiting request (M40, M44, M46, B10).

Twelve bidders share steady requests for screens that count as 250 impressions, so a bid costs $5 of a $50 budget, and
every bid wins. `--control` sends the same requests to one bidder.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, deliver, environment, one_bid

SECONDS = 40
SMALL_NODES = {"TAMBERLANE_JAVA_OPTS": "-Xmx512m -XX:ActiveProcessorCount=2"}


def check() -> str:
    options = ["--ledgers", "1", "--bidder-threads", "1"]
    with environment(SMALL_NODES), local_cluster(regions=2, bidders=6, rtt="0", options=options) as cluster:
        cluster.create([campaign("warm"), campaign("screens", "50", "20")])
        for bidder in cluster.bidders:
            one_bid(cluster, bidder, "warm")
        time.sleep(3)
        start, last_bid_s, refused = time.monotonic(), 0.0, 0
        with ThreadPoolExecutor(16) as notices:
            for bidder in itertools.cycle(cluster.bidders[:1] if CONTROL else cluster.bidders):
                if time.monotonic() > start + SECONDS:
                    break
                refused += 1
                for bid in ask(cluster, bidder, request("screens", {"qty": {"multiplier": 250}})):
                    last_bid_s, refused = time.monotonic() - start, 0
                    notices.submit(deliver, cluster, bidder, bid, "20", "250")
                time.sleep(0.005)
        spend, money = cluster.spend("screens"), cluster.api("GET", "/v1/campaigns/screens/money").json()
        figure = (
            f"${spend['charged']} of $50 spent in {SECONDS} s; the {refused} requests since {last_bid_s:.0f} s got no "
            f"bid, with ${money['awaiting_outcome']} awaiting an outcome and {money['leased']} leased"
        )
        require(spend["charged"] >= 45, figure)
        return figure


run(check)
