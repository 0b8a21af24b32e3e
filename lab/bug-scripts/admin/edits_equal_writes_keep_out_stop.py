"""A cut or a pause is never kept out by other writes (docs/admin-api.md: Writes without a fence, A42).

A program keeps sending the leader the names that an order and a campaign already have. At a node 0.1 s away, one patch
pauses and renames the order, and another ends the campaign's flight. In the control the program writes to others.
"""

import threading
import time

from lib.ledger import CONTROL, ledger
from lib import client
from lib.check import in_parallel, require, run
from lib.fixtures import campaign

STOPS = {"orders": {"status": "paused", "name": "Over"}, "campaigns": {"end_time": "2020-01-01T00:00:00Z"}}


def check() -> str:
    client.TIMEOUT_S = 40
    with ledger(3, shards=1) as rig:
        fleet, done = rig.fleet, threading.Event()
        for name in "a", "b":
            fleet.create(campaign(name))
            fleet.api("PUT", f"/v1/orders/{name}", {"advertiser": "acme"})
        rig.relay.delay = 0.05
        leader = rig.leader(fleet.ledgers)
        follower = next(node for node in fleet.ledgers if node is not leader)

        def repeat_name(kind: str) -> None:
            while not done.is_set():
                fleet.admin("PATCH", f"/v1/{kind}/{'b' if CONTROL else 'a'}", {"name": "Spring"}, at=leader)

        for kind in 2 * list(STOPS):
            threading.Thread(target=repeat_name, args=[kind], daemon=True).start()
        time.sleep(3)
        answers = in_parallel(lambda kind: fleet.admin("PATCH", f"/v1/{kind}/a", STOPS[kind], at=follower), STOPS)
        done.set()
        pause, end = (f"{answer.status} after {answer.answered - answer.began:.1f} s" for answer in answers)
        seen = f"the order's pause got {pause}, and the flight's end {end}"
        require(all(answer.status == 200 for answer in answers), f"writes that change nothing kept a stop out: {seen}")
        return seen


run(check)
