"""X16, W15: an imp gets a bid from the dearest campaign that matches and has money.

The `index` profile gives banners and videos different billing windows. A video campaign with ample money stands beside
2,000 archived ones, and 300 imps a second each take a banner or a video. With --control they take only a video.
"""

import time

from lib.auction import CONTROL, bids_of, one_bid, one_region, post
from lib.check import require, run
from lib.fixtures import campaign, request
from lib.pods import SPOT

RATE = 300
ARCHIVED = 2_000
IMP = {"video": {"mimes": ["video/mp4"]}} | ({"banner": None} if CONTROL else {})


def check() -> str:
    video = {"creatives": [SPOT | {"domain": "acme.example"}], "targeting": {"properties": ["tv.example"]}}
    with one_region({"name": "index", "profile": "index"}) as cluster:
        cluster.create([campaign(f"old-{n}", cpm="5", status="archived", **video) for n in range(ARCHIVED)])
        cluster.create([campaign("tv", **video)])
        one_bid(cluster, request("tv", IMP))
        one_bid(cluster, request("tv", IMP), "index")
        began, got = time.monotonic(), []
        for number in range(3_000):
            time.sleep(max(0, began + number / RATE - time.monotonic()))
            got.append(len(bids_of(post(cluster, request("tv", IMP), "index"))))
        bids = sum(got[-1_000:])
        figure = f"beside {ARCHIVED} archived campaigns, the funded one bid on {bids} of the last 1000 imps"
        require(bids >= 900, figure)
        return figure


run(check)
