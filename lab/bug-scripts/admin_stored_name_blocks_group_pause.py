"""An order or advertiser with an accepted name of under 255 characters can be neither paused nor cut.

The Hindi letter U+095B, as keyboards type it, is stored as two characters. The control has the plain U+091C in its
place.
"""

import time

from admin_common import CONTROL, await_bid, bids_of, one_region
from lib.check import require, run
from lib.fixtures import campaign

LETTER = "\u091c" if CONTROL else "\u095b"
NAME = " ".join([f"\u092c\u093e{LETTER}\u093e\u0930"] * 40)  # 239 characters


def check() -> str:
    with one_region() as cluster:
        groups = {"orders/spring": {"advertiser": "acme"}, "advertisers/acme": {}}
        for path, fields in groups.items():
            cluster.api("PUT", f"/v1/{path}", fields | {"total_budget": "1000"})
            named = cluster.admin("PATCH", f"/v1/{path}", {"name": NAME})
            require(named.status in (200, 400), f"set-up: {named}")
        cluster.create([campaign("sale", order="spring")])
        await_bid(cluster, "sale")
        patches = {"status": "paused"}, {"total_budget": "0"}
        calls = [cluster.admin("PATCH", f"/v1/{path}", patch) for path in groups for patch in patches]
        time.sleep(2)
        refused, bids = [call for call in calls if call.status != 200], bids_of(cluster, "sale")
        require(
            not refused and not bids,
            f"{len(refused)} of 4 pauses and cuts were refused, and {len(bids)} of 20 requests got bids 2 s later: "
            f"{refused and (refused[0].status, refused[0].json()['detail'])}",
        )
        return "both groups were paused and cut"


run(check)
