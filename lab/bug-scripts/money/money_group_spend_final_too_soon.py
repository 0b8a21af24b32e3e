"""F5, M32: a group's line is not final before 12:00 UTC of the next day, and a final line never changes.

Just after midnight in UTC, finance reads /v1/advertisers/acme/spend for yesterday. Then the advertiser starts a
campaign in New York, where that date goes on. With --control the new campaign is in UTC. Needs libfaketime.
"""

import time

from lib.check import eventually, require, run
from lib.cluster import Cluster, local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL, environment, faketime, shift_to_midnight_in
from lib.orders import ONE_LEDGER, buy, rows

MIDNIGHT_S = 45


def of_the_day(cluster: Cluster, path: str) -> dict:
    return {key: value for key, value in rows(cluster, path)[0].items() if not key.startswith("total_")}


def check() -> str:
    midnight = time.time() + MIDNIGHT_S
    with (
        environment(faketime(f"+{shift_to_midnight_in(MIDNIGHT_S)}")),
        local_cluster(regions=1, rtt="0", window_s=5, options=[*ONE_LEDGER, "--horizon", "20s"]) as cluster,
    ):
        cluster.api("PUT", "/v1/orders/o", {"advertiser": "acme", "total_budget": "1000"})
        cluster.create([campaign("london", "100", "1000.00", time_zone="UTC", order="o")])
        day = cluster.spend("london")["day"]
        require(buy(cluster, "london", 3, 20) == 3 and time.time() < midnight, "setup: no bids before midnight")
        own = f"/v1/campaigns/london/spend?day={day}"
        require(eventually(lambda: rows(cluster, own)[0]["final"], 200, 1), "setup: the day is not final")
        paths = [f"/v1/{group}/spend?day={day}" for group in ("advertisers/acme", "orders/o")]
        before = [of_the_day(cluster, path) for path in paths]
        print("the grouped report:", rows(cluster, f"/v1/spend?group_by=advertiser&from={day}&to={day}"))
        zone = "UTC" if CONTROL else "America/New_York"
        cluster.create([campaign("new", "100", "1000.00", time_zone=zone, order="o")])
        require(buy(cluster, "new", 5, 20) == 5, "setup: the new campaign does not bid")
        after = [of_the_day(cluster, path) for path in paths]
        figure = "; ".join(
            f"{path.split('/spend')[0]} had final {old['final']} at ${old['charged']}, and now has ${new['charged']}"
            for path, old, new in zip(paths, before, after)
        )
        require(all(old == new or not old["final"] for old, new in zip(before, after)), figure)
        return figure


run(check)
