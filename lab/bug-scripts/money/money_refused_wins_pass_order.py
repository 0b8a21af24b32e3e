"""G6, R15, R17, M49: a refused win counts against an order's daily budget, as it does against a campaign's.

An order has $20 a day, and its member $1,000. The member bids $20, which lapses, and then $20 more, which is charged.
Once that day is final, the first 20 wins come and get 410. The day left nothing, so they must take the new day's $20.
With --control the $20 are the campaign's own budget, and the $1,000 the order's. Needs libfaketime.
"""

import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL, environment, faketime, notify, shift_to_midnight_in
from lib.orders import ONE_LEDGER, bids_of, buy, rows

MIDNIGHT_S, BIDS = 80, 20


def check() -> str:
    midnight = time.time() + MIDNIGHT_S
    of_order, own = ("1000", "20") if CONTROL else ("20", "1000")
    with (
        environment(faketime(f"+{shift_to_midnight_in(MIDNIGHT_S)}")),
        local_cluster(regions=1, rtt="0", window_s=5, options=[*ONE_LEDGER, "--horizon", "20s"]) as cluster,
    ):
        cluster.api("PUT", "/v1/orders/o", {"advertiser": "acme", "daily_budget": of_order})
        cluster.create([campaign("sale", own, "1000.00", time_zone="UTC", order="o")])
        day = cluster.spend("sale")["day"]
        late = bids_of(cluster, "sale", BIDS, 20)
        prompt = sum(buy(cluster, "sale", 1, 45) for _ in range(BIDS))
        require((len(late), prompt) == (BIDS, BIDS) and time.time() < midnight, "setup: too few bids before midnight")
        cluster.api("PATCH", "/v1/campaigns/sale", {"status": "paused"})
        path = f"/v1/campaigns/sale/spend?day={day}"
        require(eventually(lambda: rows(cluster, path)[0]["final"], 200, 1), "setup: the day is not final")
        answers = {notify(cluster, cluster.bidders[0], bid, "1000") for bid in late}
        require(answers == {410}, f"setup: the late wins got {answers}")
        time.sleep(2)
        cluster.api("PATCH", "/v1/campaigns/sale", {"status": "active"})
        more = buy(cluster, "sale", BIDS, 4)
        (today,) = rows(cluster, "/v1/orders/o/spend")
        figure = (
            f"two days of $20 were billed ${2 * BIDS + more}: the new day made {more} bids of $1, and the order shows "
            f"refused ${today['refused']} and refused_earlier ${today['refused_earlier']}"
        )
        require(more == 0, figure)
        return figure


run(check)
