"""A request that a campaign can't afford must not stop its other bids while most of its budget is free (M40, M44, M46).

Twelve bidders share 20 requests a second for each of two $50 `asap` campaigns, and every bid wins. One campaign's are
plain, and the other's count as 5 impressions. Every 2 s each bidder also gets one that would cost $60.
`--control` leaves those out.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import in_parallel, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, deliver, environment, one_bid

WARM_S, SECONDS = 6, 50
MULTIPLIERS = {"plain": 1, "screens": 5}
SMALL_NODES = {"TAMBERLANE_JAVA_OPTS": "-Xmx512m -XX:ActiveProcessorCount=2"}


def check() -> str:
    options = ["--ledgers", "1", "--bidder-threads", "1"]
    with environment(SMALL_NODES), local_cluster(regions=2, bidders=6, rtt="70", options=options) as cluster:
        cluster.create([campaign("warm"), *(campaign(name, "50") for name in MULTIPLIERS)])
        for bidder in cluster.bidders:
            one_bid(cluster, bidder, "warm")
        start, notices = time.monotonic() + WARM_S, ThreadPoolExecutor(16)

        def share_bid_on(name: str) -> float:
            multiplier, outcomes, huge_at = MULTIPLIERS[name], [], start
            for bidder in itertools.cycle(cluster.bidders):
                if (now := time.monotonic()) > start + SECONDS:
                    break
                if now > huge_at and not CONTROL:
                    huge_at += 2
                    for each in cluster.bidders:
                        require(not ask(cluster, each, request(name, {"qty": {"multiplier": 30_000}})), "overspent")
                bids = ask(cluster, bidder, request(name, {"qty": {"multiplier": multiplier}}))
                outcomes += [bool(bids)] if now > start else []
                for bid in bids:
                    notices.submit(deliver, cluster, bidder, bid, "2", str(multiplier))
                time.sleep(0.05)
            return sum(outcomes) / len(outcomes)

        shares = dict(zip(MULTIPLIERS, in_parallel(share_bid_on, MULTIPLIERS)))
        notices.shutdown()
        figure = "; ".join(
            f"{name}: bids on {share:.0%} of what it could afford, with ${cluster.spend(name)['charged']} of $50 spent"
            for name, share in shares.items()
        )
        require(min(shares.values()) >= 0.97, figure)
        return figure


run(check)
