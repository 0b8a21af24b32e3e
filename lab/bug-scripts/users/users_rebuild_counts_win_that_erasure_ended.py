"""U37: no rebuild brings back a count that an erasure has ended.

Erasures are under way at a ledger node when it stands still for 4 s, and the same users each win a capped bid
meanwhile. Either order is right. But a user whose count was gone after the erasure must not have it again once the
profiles node has restarted.
It is a race, so one pass proves little. With --control the node does not stand still then.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib import client
from lib.check import eventually, require, run
from lib.users import CONTROL, capped, new_id, shop

ROUNDS, AT_ONCE = 4, 200
client.TIMEOUT_S = 60


def check() -> str:
    with shop() as s, ThreadPoolExecutor(AT_ONCE) as pool:
        s.found(ledgers=3)
        fleet, erased = s.fleet, []
        fleet.create(capped("once"))
        s.win("once", new_id())
        for number in range(ROUNDS):
            leader = fleet.members()["shards"][0]["leader"]
            well, slow = [node for node in fleet.ledgers if node.name != leader][:: 1 if number % 2 else -1]
            users = [new_id() for _ in range(AT_ONCE)]
            s.upload("gauge", users, wait=False)
            slow.signal(signal.SIGSTOP)  # Only so that the calls all arrive together.
            calls = [pool.submit(fleet.admin, "DELETE", f"/v1/users/{user}", at=slow) for user in users]
            time.sleep(0.3)
            slow.signal(signal.SIGCONT)
            eventually(lambda: s.audience("gauge", at=well)["members"] < AT_ONCE, 10, 0)
            if not CONTROL:
                slow.signal(signal.SIGSTOP)
            time.sleep(2.5)
            fleet.bill([s.bid("once", user) for user in users])
            time.sleep(1.5)
            slow.signal(signal.SIGCONT)
            erased += [user for user, call in zip(users, calls) if call.result().status == 200]
        time.sleep(3)
        s.bid("once", new_id())
        free = [user for user in erased if s.ask("once", user)]

        fleet.stop(s.profiles)
        fleet.start(s.profiles)
        s.bid("once", new_id())
        back = sum(not any(s.ask("once", user) for _ in range(8)) for user in free)
        figure = (
            f"{len(erased)} erasures were confirmed, and {len(free)} of those users then had no count;"
            f" after the profiles node restarted, {back} of them are capped again"
        )
        require(not back, figure)
        return figure


run(check)
