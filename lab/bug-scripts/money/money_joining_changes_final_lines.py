"""F5, M32: a final line of a spend report never changes.

Two campaigns spend on one day, one of them in an order. Once the day's lines by order are final, the other joins the
order. With --control it gets a new name instead. Needs libfaketime.
"""

import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL, environment, faketime, shift_to_midnight_in
from lib.orders import ONE_LEDGER, buy, rows

MIDNIGHT_S, ZONE = 45, "Etc/GMT+12"  # whose midnight is 12:00 UTC


def check() -> str:
    midnight = time.time() + MIDNIGHT_S
    with (
        environment(faketime(f"+{shift_to_midnight_in(MIDNIGHT_S) + 43_200}")),
        local_cluster(regions=1, rtt="0", window_s=5, options=[*ONE_LEDGER, "--horizon", "20s"]) as cluster,
    ):
        cluster.api("PUT", "/v1/orders/o", {"advertiser": "acme", "daily_budget": "10", "time_zone": ZONE})
        inside = campaign("inside", "100", "1000.00", time_zone=ZONE, order="o")
        cluster.create([inside, campaign("outside", "100", "1000.00", time_zone=ZONE)])
        day = cluster.spend("inside")["day"]
        require((buy(cluster, "inside", 3, 20), buy(cluster, "outside", 20, 20)) == (3, 20), "setup: too few bids")
        require(time.time() < midnight, "setup: midnight came too soon")

        def lines() -> dict:
            return {row["order"]: row for row in rows(cluster, f"/v1/spend?group_by=order&from={day}&to={day}")}

        def brief(report: dict) -> str:
            return ", ".join(f"{key}: ${row['charged']} of ${row['budget']}" for key, row in report.items())

        def are_final(path: str) -> bool:
            return all(row["final"] for row in rows(cluster, path))

        require(eventually(lambda: are_final(f"/v1/spend?from={day}&to={day}"), 200, 1), "setup: the day is not final")
        eventually(lambda: all(row["final"] for row in lines().values()), 5, 1)
        before = lines()
        edit = cluster.admin("PATCH", "/v1/campaigns/outside", {"name": "new"} if CONTROL else {"order": "o"})
        require(edit.status == 200 or 400 <= edit.status < 500, f"setup: {edit}")
        after = lines()
        figure = f"the final lines by order were [{brief(before)}], and are now [{brief(after)}]"
        require(all(after.get(key) == row for key, row in before.items() if row["final"]), figure)
        return figure


run(check)
