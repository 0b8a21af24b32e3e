"""U37: no rebuild brings an erased user back into a live audience.

Erasures are under way at a ledger node when it stands still for 4 s, and the same users are added through another node
meanwhile. Either order of the two calls is right. But a user whose erasure was confirmed, and who was then out of
the list, must not be targeted again once the profiles node has restarted. An erasure may also get 503, since the
node can't tell that it is newer than the addition, and its user must then stay. With --control no node stands still.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib import client
from lib.check import require, run
from lib.users import CONTROL, blocking, new_id, shop, targeting
from lib.users_common import add, found, live

ROUNDS, AT_ONCE = 4, 150
client.TIMEOUT_S = 60


def check() -> str:
    with shop() as s, ThreadPoolExecutor(AT_ONCE) as pool:
        found(s, ledgers=3)
        fleet, member, erased, refused = s.fleet, new_id(), [], []
        live(s, "visitors")
        add(s, "visitors", [member])
        fleet.create(targeting("again", "visitors"), blocking("prospects", "visitors"))
        s.bid("again", member)
        for number in range(ROUNDS):
            leader = fleet.members()["shards"][0]["leader"]
            well, slow = [node for node in fleet.ledgers if node.name != leader][:: 1 if number % 2 else -1]
            users = [new_id() for _ in range(AT_ONCE)]
            calls = [pool.submit(fleet.admin, "DELETE", f"/v1/users/{user}", at=slow) for user in users]
            time.sleep(0.02 * number)
            if not CONTROL:
                slow.signal(signal.SIGSTOP)
            time.sleep(2.5)
            add(s, "visitors", users, at=well)
            time.sleep(1.5)
            slow.signal(signal.SIGCONT)
            erased += [user for user, call in zip(users, calls) if call.result().status == 200]
            refused += [user for user, call in zip(users, calls) if "undo" in call.result().json().get("detail", "")]
        time.sleep(5)
        s.bid("prospects", new_id())
        gone = [user for user in erased if s.ask("prospects", user)]  # Only a user who is in no list gets this bid.

        fleet.stop(s.profiles)
        fleet.start(s.profiles)
        s.bid("again", member)
        back = sum(bool(s.ask("again", user)) for user in gone)
        lost = sum(not any(s.ask("again", user) for _ in range(8)) for user in refused)
        require(erased or refused, "set-up: no erasure was confirmed, or refused as late")
        figure = (
            f"{len(erased)} erasures were confirmed and {len(gone)} of those users were then in no list;"
            f" after the profiles node restarted, {back} of them are targeted again;"
            f" {len(refused)} were refused as late, and {lost} of those users are out of the list"
        )
        require(not back and not lost, figure)
        return figure


run(check)
