"""M31, X20: a new time_zone applies when the current day ends, so until then the hours stay those of the old zone.

One campaign is inside its hours and one is outside. Both move six hours east. With --control neither moves.
"""

import time
from datetime import UTC, datetime, timedelta

from lib.check import Json, eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, one_bid

NOW = datetime.now(UTC)
HOURS_EAST = next(hours for hours in range(-12, 9) if 1 <= (NOW.hour + hours) % 24 <= 12)


def zone(hours_east: int) -> str:
    return f"Etc/GMT{-hours_east:+d}"


def in_hours_of(name: str, hours_east: int) -> Json:
    """It targets the present hour, and the next, as they are called in that zone."""
    times = (NOW + timedelta(hours=hours_east + later) for later in (0, 1))
    targeting = {"properties": [f"{name}.example"], "hours_of_week": [at.weekday() * 24 + at.hour for at in times]}
    return campaign(name, time_zone=zone(HOURS_EAST), targeting=targeting)


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        bidder = cluster.bidders[0]
        cluster.create([in_hours_of("inside", HOURS_EAST), in_hours_of("outside", HOURS_EAST + 6)])
        one_bid(cluster, bidder, "inside")
        require(not ask(cluster, bidder, request("outside")), "setup: a campaign bid outside its hours")
        for name in () if CONTROL else ("inside", "outside"):
            cluster.api("PATCH", f"/v1/campaigns/{name}", {"time_zone": zone(HOURS_EAST + 6)})
        time.sleep(3)
        bidding = [name for name in ("inside", "outside") if eventually(lambda: ask(cluster, bidder, request(name)), 3)]
        day_end = cluster.api("GET", "/v1/campaigns/inside/money").json()["day_end"]
        require(bidding == ["inside"], f"the day lasts until {day_end}, but those bidding are now {bidding}")
        return "the hours stayed in the old zone"


run(check)
