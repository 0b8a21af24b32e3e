"""G11, G4: a change of an order's daily budget applies from today on, and yesterday's stays as hard as it was.

An order in Tokyo spends its $1, and has one more bid that lapsed. After Tokyo's midnight, a PUT gives it a total budget
in place of the daily one, and so names no zone. Then the lapsed bid's win comes. With --control the PUT repeats the
zone. Needs libfaketime.
"""

import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL, deliver, environment, faketime, one_bid, shift_to_midnight_in, sleep_until
from lib.orders import ONE_LEDGER

TOKYO, TOKYO_S = {"time_zone": "Asia/Tokyo"}, 9 * 3600
MIDNIGHT_IN_S = 70


def check() -> str:
    shift, midnight = (shift_to_midnight_in(MIDNIGHT_IN_S) - TOKYO_S) % 86_400, time.time() + MIDNIGHT_IN_S
    with environment(faketime(f"+{shift}")), local_cluster(1, rtt="0", window_s=5, options=ONE_LEDGER) as cluster:
        bidder = cluster.bidders[0]
        cluster.api("PUT", "/v1/orders/o", {"advertiser": "acme", "daily_budget": "1"} | TOKYO)
        cluster.create([campaign("sale", "100", "1000.00", order="o", **TOKYO)])
        lapsed = one_bid(cluster, bidder, "sale")
        deliver(cluster, bidder, one_bid(cluster, bidder, "sale"), "1000")
        yesterday = cluster.spend("sale")["day"]
        require(time.time() < midnight - 2, "setup: too slow")

        sleep_until(midnight + 5)
        require(cluster.api("GET", "/v1/orders/o/spend").json()["day"] > yesterday, "setup: the day has not turned")
        cluster.api("PUT", "/v1/orders/o", {"advertiser": "acme", "total_budget": "50"} | (TOKYO if CONTROL else {}))
        deliver(cluster, bidder, lapsed, "1000")
        line = cluster.api("GET", f"/v1/orders/o/spend?day={yesterday}").json()
        figure = f"a day that ended under $1 shows a budget of ${line['budget']}, and ${line['charged']} charged"
        require((line["budget"], line["charged"]) == ("1.00", "1.00"), figure)
        return figure


run(check)
