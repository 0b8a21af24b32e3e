"""A creative with two sizes must bid in the size that its model allows, also when the imp offers the other one too.

The control lists the creative's sizes in the other order.
"""

import time

from lib.auction import CONTROL, bids_of, one_bid, one_region, post
from lib.check import eventually, require, run
from lib.fixtures import banner, campaign, request

RECTANGLE, LEADERBOARD = {"w": 300, "h": 250}, {"w": 728, "h": 90}


def check() -> str:
    sizes = ["728x90", "300x250"] if CONTROL else ["300x250", "728x90"]
    with one_region(options=["--ledgers", "1"]) as cluster:
        missed = []
        for name, factor, floor in (("zero", "0", 0), ("tenth", "0.1", 1)):
            table = f"size,factor\n300x250,{factor}\n".encode()
            cluster.api("PUT", f"/v1/models/{name}?default=1", table, {"Content-Type": "text/csv"})
            cluster.create([campaign(name, bid_model=name, creatives=[banner(sizes=sizes)])])
            ask = lambda *formats: request(name, {"banner": {"format": formats}, "bidfloor": floor}, test=1)
            one_bid(cluster, ask(LEADERBOARD))
            time.sleep(1)
            if not eventually(lambda: bids_of(post(cluster, ask(LEADERBOARD, RECTANGLE))), 5):
                missed.append(f"a factor of {factor} and a floor of {floor}")
    require(
        not missed, f"an imp of 728x90 got a bid, but none once it offered 300x250 too, with {missed} for that size"
    )
    return "an imp that offers both sizes gets a bid"


if __name__ == "__main__":
    run(check)
