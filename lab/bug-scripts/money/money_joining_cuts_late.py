"""G18, R27, R5: a joining that overdraws an order acts as a cut, within 2 s of its arrival.

One shard. An order of $100 has a member that bids. A campaign that has spent $100 joins it, just after the leader has
died. Syncs take 0.4 s, so the election takes some seconds. With --control the order is cut to nothing instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.ledger_rig import CONTROL, Rig, rig
from lib.check import require, run
from lib.fixtures import campaign, request
from lib.money import ask
from lib.orders import bill, buy


def attempt(made: Rig, order: str) -> str | None:
    """None if the edit is refused, which leaves nothing to judge."""
    cluster, leader, member, joiner = made.cluster, made.leader(), f"{order}-member", f"{order}-joiner"
    cluster.api("PUT", f"/v1/orders/{order}", {"advertiser": "acme", "total_budget": "100"})
    cluster.create([campaign(member, "1000", "10.00", order=order), campaign(joiner, "1000", "1000.00")])
    require((buy(cluster, joiner, 100, 20), buy(cluster, member, 100, 20)) == (100, 100), "setup: too few bids")
    time.sleep(10)
    followers = made.others(leader)
    for ledger in followers:
        made.break_disk(ledger, "s / slow:400")
    cluster.kill(leader)
    edit = (f"/v1/orders/{order}", {"total_budget": "0"}) if CONTROL else (f"/v1/campaigns/{joiner}", {"order": order})
    with ThreadPoolExecutor(1) as pool:
        answer, began, bids = pool.submit(made.call, followers[0], "PATCH", *edit), time.monotonic(), []
        while (asked := time.monotonic()) < began + 8:
            bids += [(asked, bid) for bid in ask(cluster, cluster.bidders[0], request(member))]
            time.sleep(0.02)
    call = answer.result()
    for ledger in followers:
        made.mend_disk(ledger)
    cluster.start(leader)
    print(call, flush=True)
    if call.status != 200:
        return None
    late = [asked - call.sent for asked, _ in bids if asked > call.sent + 2.1]
    bill(cluster, [bid for _, bid in bids])
    spend = cluster.api("GET", f"/v1/orders/{order}/spend").json()
    figure = (
        f"the edit got 200 after {call.answered - call.sent:.1f} s; the other member bid on {len(late)} requests sent "
        f"over 2 s after its arrival, the last at {max(late, default=0):.1f} s; "
        f"the order is charged ${spend['total_charged']} of ${spend['total_budget']}"
    )
    require(not late, figure)
    return figure


def check() -> str:
    with rig(disk_faults=True, regions=1, rtt="0") as made:
        return next(filter(None, (attempt(made, order) for order in "abcd")), "the edit was refused four times")


run(check)
