"""M32, R26: a final line never changes, and a group's line waits until 12:00 UTC on the next day.

It is just after midnight in UTC, and one ledger node of three has a clock that is 13 hours ahead. Finance reads an
advertiser's line for yesterday there. Then the advertiser starts a campaign in New York, where that date goes on.
With --control all clocks agree. Needs libfaketime.
"""

import json
import time

from lib.check import Json, eventually, require, run
from lib.cluster import Cluster, local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL, deliver, environment, faketime, one_bid, shift_to_midnight_in


def line_of(cluster: Cluster, day: str) -> Json:
    """Asks the first ledger node."""
    line: Json = json.loads(cluster.api("GET", f"/v1/spend?group_by=advertiser&from={day}&to={day}").body)
    return line


def is_final(cluster: Cluster, path: str) -> bool:
    return bool(cluster.api("GET", path).json()["final"])


def check() -> str:
    shift = shift_to_midnight_in(60)
    with (
        environment(faketime(f"+{shift}")),
        local_cluster(regions=1, rtt="0", window_s=5, options=["--horizon", "20s"]) as cluster,
    ):
        bidder, wrong = cluster.bidders[0], cluster.ledgers[0]
        cluster.create([campaign("london", time_zone="UTC")])
        day = cluster.spend("london")["day"]
        require((time.time() + shift) % 86_400 > 43_200, "setup: midnight came before the first campaign")
        deliver(cluster, bidder, one_bid(cluster, bidder, "london"), "1")
        cluster.kill(wrong)
        with environment(faketime(f"+{shift + (0 if CONTROL else 13 * 3600)}")):
            cluster.start(wrong)
        path = f"/v1/campaigns/london/spend?day={day}"
        require(eventually(lambda: is_final(cluster, path), 200, 1), "setup: the day is not final")
        before = line_of(cluster, day)
        cluster.create([campaign("new-york", time_zone="America/New_York")])
        deliver(cluster, bidder, one_bid(cluster, bidder, "new-york"), "1")
        after = line_of(cluster, day)
        figure = f"the line had final {before['final']} at ${before['charged']}, and now has ${after['charged']}"
        require(not before["final"] or before == after, figure)
        return figure


run(check)
