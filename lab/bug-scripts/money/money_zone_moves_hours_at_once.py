"""A new `time_zone` applies only when the current day ends, so until then `hours_of_week` keep their meaning (M31).

Two campaigns move six hours east in the middle of their day. One may bid in the present hour of the old zone, and the
other only six hours later. `--control` edits their budgets instead.
"""

import time
from datetime import datetime
from zoneinfo import ZoneInfo

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import TIME_ZONE, campaign, request
from lib.money import CONTROL, ask, one_bid


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        (bidder,) = cluster.bidders
        old = datetime.now(ZoneInfo(TIME_ZONE))
        hours_east = round((old.utcoffset() or old - old).total_seconds() / 3600)
        move = 6 if hours_east <= 8 else -6
        hour = 24 * old.weekday() + old.hour
        for name, first in (("now", hour), ("later", hour + move)):
            targeting = {"properties": [f"{name}.example"], "hours_of_week": [first % 168, (first + 1) % 168]}
            cluster.create([campaign(name, targeting=targeting)])
        one_bid(cluster, bidder, "now")
        day_end = cluster.api("GET", "/v1/campaigns/now/money").json()["day_end"]
        edit = {"daily_budget": "999999"} if CONTROL else {"time_zone": f"Etc/GMT{-(hours_east + move):+d}"}
        for name in ("now", "later"):
            cluster.api("PATCH", f"/v1/campaigns/{name}", edit)
        time.sleep(3)
        require(cluster.api("GET", "/v1/campaigns/now/money").json()["day_end"] == day_end, "setup: the day changed")
        inside, outside = (
            sum(len(ask(cluster, bidder, request(name))) for _ in range(20)) for name in ("now", "later")
        )
        figure = f"with the day running until {day_end}: {inside} of 20 bids inside its hours, {outside} outside"
        require(inside > 0 and outside == 0, figure)
        return figure


run(check)
