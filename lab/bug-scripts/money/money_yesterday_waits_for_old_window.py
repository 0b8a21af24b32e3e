"""Money that is open at midnight is held on both days for only its own window (R4, M30).

`win_window` falls from 300 s to 10 s. A campaign is created 12 s later, and makes one bid before midnight, which loses.
`--control` has a window of 10 s from the start. Needs libfaketime.
"""

import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL, environment, faketime, one_bid, set_fleet, shift_to_midnight_in, sleep_until


def check() -> str:
    shift = shift_to_midnight_in(55)
    midnight = -(-(int(time.time()) + shift) // 86_400) * 86_400 - shift
    options = ["--ledgers", "1", "--bidder-threads", "1"]
    with (
        environment(faketime(f"+{shift}")),
        local_cluster(regions=1, rtt="0", window_s=10 if CONTROL else 300, options=options) as cluster,
    ):
        (bidder,) = cluster.bidders
        cluster.create([campaign("older")])
        one_bid(cluster, bidder, "older")
        set_fleet(cluster, win_window="10s")
        require(eventually(lambda: one_bid(cluster, bidder, "older")["exp"] == 5, 20), "setup: the window stayed")
        time.sleep(12)
        require(time.time() < midnight - 3, "setup: too slow")
        cluster.create([campaign("newer", "100", time_zone="UTC")])
        one_bid(cluster, bidder, "newer")
        yesterday = cluster.spend("newer")["day"]
        sleep_until(midnight + 65)
        held = cluster.api("GET", f"/v1/campaigns/newer/spend?day={yesterday}").json()["held"]
        figure = f"65 s after midnight, yesterday holds ${held} and today ${cluster.spend('newer')['held']}"
        require(not float(held), figure)
        return figure


run(check)
