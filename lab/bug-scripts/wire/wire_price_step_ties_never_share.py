# Expected to fail: imps at a step of
"""Two campaigns whose prices round to the same step must have equal chances.

The control gives both the same bid_cpm.
"""

from collections import Counter

from lib.auction import CONTROL, bids_of, one_region, post
from lib.check import eventually, require, run
from lib.fixtures import campaign, request

REQUESTS = 300


def check() -> str:
    with one_region({"name": "cents", "price_step": "0.01"}, options=["--ledgers", "1"]) as cluster:
        prices = {"low": "2.00", "high": "2.00" if CONTROL else "2.001"}
        sites = lambda name: {"properties": ["both.example", f"{name}.example"]}
        cluster.create([campaign(name, cpm=cpm, targeting=sites(name)) for name, cpm in prices.items()])
        ask = lambda site: bids_of(post(cluster, request(site, test=1), "cents"))
        require(eventually(lambda: ask("low") and ask("high"), 30), "set-up: a campaign does not bid")
        bids = Counter((bid["cid"], str(bid["price"])) for _ in range(REQUESTS) for bid in ask("both"))
    figure = f"of {REQUESTS} imps at a step of $0.01, campaigns of {prices} got {dict(bids)}"
    require(len(bids) == 2 and min(bids.values()) >= REQUESTS / 4, figure)
    return figure


if __name__ == "__main__":
    run(check)
