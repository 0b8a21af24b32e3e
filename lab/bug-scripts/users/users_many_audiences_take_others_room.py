"""U13, U21: one advertiser's additions must not take the room of other advertisers' lists.

The profiles node is its own store. A limited token adds to one live audience until it gets 507, and then to more of
them. Another advertiser then adds one user to its own live block list, and an uploaded block list of 1,000 ids is
replaced. Both campaigns must go on bidding for other users. With --control the token has one audience.
"""

import time

from lib import client
from lib.check import eventually, require, run
from lib.users import CONTROL, blocking, filler, new_id, shop
from lib.users_common import add, found, live, try_add

AUDIENCES = 1 if CONTROL else 18
client.TIMEOUT_S = 60


def check() -> str:
    with shop() as s:
        token = found(s, limited=["zenith"], heap="64m")["zenith"]
        fleet = s.fleet
        live(s, "customers")
        s.upload("refusers", filler(1_000, "monday"))
        fleet.create(blocking("prospects", "customers"), blocking("polite", "refusers"))
        s.bid("prospects", new_id())
        s.bid("polite", new_id())

        for number in range(AUDIENCES):
            settings = {"advertiser": "zenith", "member_ttl": "1d"}
            fleet.api("PUT", f"/v1/audiences/visitors-{number}", settings, token)
            size = 2_000 if number else 20_000
            for part in range(1 if number else 20):
                if try_add(s, f"visitors-{number}", filler(size, f"f{number}-{part}-"), token).status != 200:
                    break
        time.sleep(3)
        add(s, "customers", [new_id()])
        s.upload("refusers", filler(1_000, "tuesday"), wait=False)
        time.sleep(5)
        stopped = [name for name in ("prospects", "polite") if not eventually(lambda: s.ask(name, new_id()), 10)]
        figure = f"after another advertiser's additions to {AUDIENCES} audiences, these make no bid: {stopped}"
        require(not stopped, figure)
        return "both campaigns bid"


run(check)
