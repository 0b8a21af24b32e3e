"""G18, G4, R27: no bid passes an order's budget more than 2 s after a joining that overdrew it was confirmed.

An order of $100 has a member in the first shard. A campaign of the second shard, which has spent $100, joins it while
the link between the two shards' leaders is cut. The caller repeats a call that gets 503, under the same idempotency
key. With --control no link is cut, so the first call is confirmed.
"""

import json
import time

from lib.ledger_rig import CONTROL, rig
from lib.check import require, run
from lib.fixtures import campaign
from lib.orders import buy, name_in, part_leaders


def check() -> str:
    member, joiner = name_in(0, 2, "member"), name_in(1, 2, "joiner")
    with rig(regions=3, rtt="10", options=["--ledgers", "5", "--shards", "2"]) as made:
        cluster = made.cluster
        first, second, third = part_leaders(made)
        cluster.api("PUT", "/v1/orders/o", {"advertiser": "acme", "total_budget": "100"})
        cluster.create([campaign(member, "1000", "1000.00", order="o"), campaign(joiner, "1000", "1000.00")])
        require((buy(cluster, joiner, 100, 20), buy(cluster, member, 1, 20)) == (100, 1), "setup: too few bids")
        if not CONTROL:
            made.cut([first], [second])
        time.sleep(2)
        headers = {
            "Authorization": f"Bearer {cluster.settings['admin_token']}",
            "Content-Type": "application/merge-patch+json",
            "Idempotency-Key": "join-1",
        }
        url, answers = f"{third.admin_url}/v1/campaigns/{joiner}", []
        while len(answers) < 3 and 200 not in answers:
            call = cluster.client.call("PATCH", url, json.dumps({"order": "o"}).encode(), headers)
            print(f"{call} after {call.answered - call.began:.2f} s")
            answers.append(call.status)
        if 200 not in answers:
            require(not CONTROL, f"setup: the joining got {answers}")
            return f"the joining was never confirmed: {answers}"
        time.sleep(3)
        bids = buy(cluster, member, 100)
        order = made.call(third, "GET", "/v1/orders/o/spend").json()
        figure = (
            f"the joining got {answers}; from 3 s later the other member made {bids} bids of $1, "
            f"and the order of $100 is charged ${order['total_charged']}"
        )
        require(bids == 0, figure)
        return figure


run(check)
