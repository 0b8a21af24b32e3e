"""G27, L3: a slow disk may cost time, but an order's money goes on moving between shards afterwards.

On a ledger of two shards, a campaign's long block list is edited while writes to the history take 1 s. The disk is
sound again at once. An order that is created later must bid. With --control the disk is never slow.
"""

import time

from lib.ledger_rig import CONTROL, rig
from lib.check import require, run
from lib.fixtures import campaign
from lib.orders import ONE_LEDGER, buy, name_in


def blocking(stem: str) -> dict:
    return {"blocked_properties": [f"{stem}-site-number-{n * 7919:09d}.example" for n in range(30_000)]}


def check() -> str:
    with rig(disk_faults=True, regions=1, rtt="0", options=[*ONE_LEDGER, "--shards", "2"]) as made:
        cluster, (ledger,) = made.cluster, made.cluster.ledgers

        def bids_of_new_order(order: str) -> int:
            name = name_in(1, 2, order)
            cluster.api("PUT", f"/v1/orders/{order}", {"advertiser": "acme", "total_budget": "100"})
            cluster.create([campaign(name, "1000", "1000.00", order=order)])
            return buy(cluster, name, 10, 30)

        require(bids_of_new_order("before") == 10, "setup: an order does not bid")
        cluster.create([campaign("listed", targeting=blocking("old"), status="paused")])
        if not CONTROL:
            made.break_disk(ledger, "w history slow:1000")
        cluster.admin("PATCH", "/v1/campaigns/listed", {"targeting": blocking("new")})
        made.mend_disk(ledger)
        time.sleep(5)
        bids = bids_of_new_order("after")
        print([line for line in made.log(ledger).splitlines() if "WARN" in line or "ERROR" in line])
        figure = f"a new order of $100 made {bids} of 10 bids of $1 in 30 s; the node is ready: {made.is_ready(ledger)}"
        require(bids == 10, figure)
        return figure


run(check)
