"""U9, U11: a rebuild must bring back all that the same store has held.

The profiles node is its own store. A live audience takes 66% of it, and an uploaded list then 20%, and neither shows a
warning. The node restarts. With --control the uploaded list takes 2%.
"""

from lib import client
from lib.check import eventually, require, run
from lib.users import CONTROL, blocking, filler, new_id, shop, targeting
from lib.users_common import add, found, live

ROOM = 209_000  # Of a heap of 64 MB.
client.TIMEOUT_S = 60


def check() -> str:
    with shop() as s:
        found(s, heap="64m")
        fleet, members = s.fleet, filler(ROOM * 66 // 100)
        live(s, "customers")
        fleet.create(targeting("again", "customers"), blocking("prospects", "customers"))
        for start in range(0, len(members), 50_000):
            add(s, "customers", members[start : start + 50_000])
        last = new_id()
        add(s, "customers", [last])
        s.bid("again", last)
        s.upload("visitors", filler(ROOM * (2 if CONTROL else 20) // 100, "v"))
        s.bid("prospects", new_id())
        require("warning" not in s.audience("customers"), "set-up: the members did not fit at first")

        fleet.stop(s.profiles)
        fleet.start(s.profiles)
        s.bid("again", members[0])

        def lacks_room() -> bool:
            return "no room" in s.audience("customers").get("warning", "")

        is_known = eventually(lambda: lacks_room() or s.ask("prospects", new_id()), 60, 0.02)
        require(is_known, "a campaign makes no bid, and the audience shows no warning")
        require(not lacks_room(), "after a restart the same store has no room for its members")
        s.bid("again", last)
        return "the rebuilt store has every member"


run(check)
