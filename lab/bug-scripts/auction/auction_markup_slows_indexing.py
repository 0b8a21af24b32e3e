"""A8: a bulk edit of 40,000 campaigns costs them some seconds of bids, so one of 10,000 must cost fewer.

Each has one ordinary banner of 4 KB, which loads only over HTTPS. With --control the banner has 100 bytes.
"""

import sys
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import banner, campaign

TAG = '<div class="ad"><a href="https://acme.example/sale"><img src="https://cdn.example/a.png"></a></div>\n'
MARKUP = TAG * (1 if "--control" in sys.argv else 40)
NAMES = [f"c{number}" for number in range(10_000)]
MOST_S = 7


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        exchange, (bidder,) = Exchange(cluster), cluster.bidders
        cluster.create([campaign(name, creatives=[banner(markup=MARKUP)]) for name in NAMES])
        exchange.get_bid(NAMES[-1], bidder, 120)
        time.sleep(3)
        rows = "id,blocked_countries\n" + "".join(f"{name},DEU\n" for name in NAMES)
        cpu_before = bidder.process.cpu_seconds()
        cluster.api("PATCH", "/v1/campaigns", rows.encode(), {"Content-Type": "text/csv"})
        saved = time.monotonic()
        time.sleep(2)  # until no bid can come from the old definitions
        for name in NAMES[999::1000]:
            exchange.get_bid(name, bidder, 120)
        seconds, cpu = time.monotonic() - saved, bidder.process.cpu_seconds() - cpu_before
    figure = f"the campaigns all bid again {seconds:.1f} s after the edit, which took the bidder {cpu:.1f} s of CPU"
    require(seconds < MOST_S, figure)
    return figure


run(check)
