"""L4, L5, R6, G27: one broken link between ledger nodes does not let a joining stop an order's members.

A follower has lost its link to the first shard's leader, and still makes other edits. A campaign that has spent nothing
then joins an ample order there, while a member of that order gets requests. With --control no link is broken.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from lib.ledger import CONTROL, ledger
from lib.check import require, run
from lib.fixtures import AMPLE, campaign

SECONDS, LONGEST_GAP_S = 20, 5


def check() -> str:
    with ledger(3, shards=2) as rig:
        fleet = rig.fleet
        fleet.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "total_budget": AMPLE})
        fleet.create(campaign("member", order="spring"))
        leader = rig.leader(fleet.ledgers)
        follower = next(node for node in fleet.ledgers if node is not leader)
        if not CONTROL:
            rig.relay.cut([follower], [leader])
        time.sleep(6)
        fleet.api("PATCH", "/v1/campaigns/sale", {"name": "Sale"}, at=follower)
        fleet.bids("member", 20)
        with ThreadPoolExecutor() as pool:
            times = [time.monotonic()]
            joining = pool.submit(fleet.admin, "PATCH", "/v1/campaigns/sale", {"order": "spring"}, at=follower)
            while time.monotonic() < times[0] + SECONDS:
                times += [time.monotonic() for _ in fleet.ask("member")]
                time.sleep(0.05)
        gap = max(later - earlier for earlier, later in itertools.pairwise([*times, time.monotonic()]))
        call, stored = joining.result(), fleet.api("GET", "/v1/campaigns/sale", at=leader).json()
        figure = (
            f"the joining got {call.status} after {call.answered - call.began:.1f} s, the campaign's order is "
            f"{stored.get('order')}, and the other member made no bid for {gap:.1f} s"
        )
        require(gap < LONGEST_GAP_S, f"the order stopped: {figure}")
        return figure


run(check)
