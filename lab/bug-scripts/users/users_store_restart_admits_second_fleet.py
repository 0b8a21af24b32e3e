"""U26: an emptied store is rebuilt, and a node leaves a store alone that another has fed in the last 10 s.

A second fleet's profiles node is pointed at the first one's store, and is refused. The diskless store is then
restarted up to ten times. With --control that node is stopped first.
"""

from lib.check import eventually, require, run
from lib.users import CONTROL, capped, new_id, shop


def is_refused(users) -> bool:
    return "is fed by" in users.fleet.client.call("GET", users.profiles.url + "/readyz").text


def check() -> str:
    with shop() as first, shop() as second:
        first.found(store := first.redis())
        first.fleet.create(capped("once"))
        first.bid("once", new_id())

        second.fleet.free_port = first.fleet.free_port
        second.lay_out(store)
        second.fleet.prepare(second.fleet.ledgers[0], "init")
        second.fleet.start(*second.fleet.ledgers)
        second.fleet.launch(second.profiles)
        require(eventually(lambda: is_refused(second), 40), "set-up: the second fleet's node is not refused")
        if CONTROL:
            second.fleet.stop(second.profiles)

        for restart in range(1, 11):
            store.kill()
            store.start()
            if eventually(lambda: is_refused(first), 3):
                bids = eventually(lambda: first.ask("once", new_id()), 15)
                require(bids, f"at restart {restart} the second fleet took the store, and the first got no bid in 15 s")
        first.bid("once", new_id())
        return "the first fleet kept its store"


run(check)
