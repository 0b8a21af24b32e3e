"""Without dates, a group's spend is shown under a date whose sum it is not, once its campaigns' dates differ.

One advertiser buys in Berlin and in New York, and Berlin passes midnight. A line that names a group and a date must
equal the line that asking for that date gives. In the control both campaigns are in Berlin.
"""

import time
from datetime import datetime

from lib.agency import CONTROL, one_region, rows, set_clocks
from lib.check import require, run
from lib.exchange import Exchange
from lib.fixtures import campaign

MIDNIGHT = datetime.fromisoformat("2027-01-31T23:00:00Z").timestamp()


def check() -> str:
    shift = set_clocks("2027-01-31T22:59:00Z")
    with one_region() as cluster:
        other = "Europe/Berlin" if CONTROL else "America/New_York"
        cluster.create([campaign("de", time_zone="Europe/Berlin"), campaign("us", time_zone=other)])
        exchange = Exchange(cluster)

        def win(name: str, times: int) -> None:
            for _ in range(times):
                exchange.deliver(exchange.get_bid(name).notice())

        win("de", 50)
        win("us", 5)
        require(time.time() + shift < MIDNIGHT, "set-up: midnight came too soon")
        time.sleep(MIDNIGHT + 3 - time.time() - shift)
        win("de", 1)

        wrong = []
        for path, dated in {
            "/v1/spend?group_by=advertiser": "&from={0}&to={0}",
            "/v1/spend?group_by=exchange": "&from={0}&to={0}",
            "/v1/advertisers/acme/spend": "?day={0}",
        }.items():
            for line in rows(cluster, path):
                if day := line.get("day"):
                    (asked,) = rows(cluster, path + dated.format(day))
                    if line["charged"] != asked["charged"]:
                        wrong.append(f"{path} has ${line['charged']} for {day}, which was charged ${asked['charged']}")
        require(not wrong, "; ".join(wrong))
        return "each line has the sum of its date"


run(check)
