"""W19: a campaign does not bid on an ad that, by `imp.exp`, may be shown outside its `hours_of_week`.

It is between 03:00 and 04:00 in the campaign's zone, and the campaign must not run from 05:00 to 09:00. The imp may be
shown at any time in the next six hours. With --control that is three hours, which end among the excluded ones.
"""

import time

from lib.auction import CONTROL, bids_of, one_bid, one_region, post
from lib.check import require, run
from lib.fixtures import campaign, request


def check() -> str:
    hours = [hour for hour in range(168) if not 5 <= hour % 24 < 9]
    with one_region() as cluster:
        cluster.create([campaign("beer", targeting={"properties": ["beer.example"], "hours_of_week": hours})])
        one_bid(cluster, request("beer"))
        bids = 0
        for _ in range(40):
            bids += len(bids_of(post(cluster, request("beer", {"exp": (3 if CONTROL else 6) * 3600}))))
            time.sleep(0.1)
        figure = f"{bids} of 40 imps that may be shown in the excluded hours got a bid"
        require(bids == 0, figure)
        return figure


run(check)
