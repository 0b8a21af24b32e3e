"""A campaign that joins an order changes that order's final lines of spend, which finance may have invoiced.

In the control the campaign is only renamed. Needs libfaketime.
"""

import json
import time

from lib.admin import CONTROL, await_bid
from lib.check import Json, eventually, require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.money import environment, faketime, shift_to_midnight_in

LAST_ZONE = "Etc/GMT+12"  # Its midnight is 12:00 UTC, from which a group's line may be final.


def check() -> str:
    shift = (shift_to_midnight_in(55) + 43_200) % 86_400
    midnight = time.time() + 55
    with (
        environment(faketime(f"+{shift}") | {"TAMBERLANE_JAVA_OPTS": "-Xmx1g"}),
        local_cluster(regions=1, rtt="0", window_s=5, options=["--horizon", "20s"]) as cluster,
    ):
        cluster.api("PUT", "/v1/orders/spring", {"advertiser": "acme"})
        cluster.create(
            [campaign("member", time_zone=LAST_ZONE, order="spring"), campaign("joiner", time_zone=LAST_ZONE)]
        )
        day = cluster.spend("member")["day"]
        for name in "member", "joiner":
            Exchange(cluster).deliver(await_bid(cluster, name).notice())
        require(time.time() < midnight, "set-up: midnight came before the wins")

        def lines() -> dict[str, Json]:
            rows = cluster.api("GET", f"/v1/spend?group_by=order&from={day}&to={day}").body.splitlines()
            return {row["order"]: row for row in map(json.loads, rows)}

        require(
            eventually(lambda: all(row["final"] for row in lines().values()), 200, 1), "set-up: the day is not final"
        )
        before = lines()
        edit = cluster.admin("PATCH", "/v1/campaigns/joiner", {"name": "Joiner"} if CONTROL else {"order": "spring"})
        after = lines()
        was, now = ({order: row["charged"] for order, row in each.items()} for each in (before, after))
        require(
            before == after,
            f"the edit got {edit.status}; yesterday's final lines had charged {was}, and now have {now}",
        )
        return "the final lines stand"


run(check)
