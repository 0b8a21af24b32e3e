"""An advertiser such as "Nordic A/S" can have campaigns that bid, but can't be given a budget or be paused.

A refusal of the name in a campaign passes. The control's name has no slash.
"""

import time
from urllib.parse import quote

from admin_common import CONTROL, await_bid, bids_of, one_region
from lib.check import require, run
from lib.fixtures import campaign

NAME = "Nordic AS" if CONTROL else "Nordic A/S"


def check() -> str:
    with one_region() as cluster:
        if cluster.admin("PUT", "/v1/campaigns/sale", campaign("sale", advertiser=NAME)).status == 400:
            return "the name is refused"
        await_bid(cluster, "sale")
        pause = cluster.admin(
            "PUT", f"/v1/advertisers/{quote(NAME, safe='')}", {"status": "paused", "total_budget": "0"}
        )
        time.sleep(2)
        bids = bids_of(cluster, "sale")
        require(not bids, f"the pause of {NAME} got {pause.status}, and {len(bids)} of 20 requests got bids 2 s later")
        return "the advertiser was paused"


run(check)
