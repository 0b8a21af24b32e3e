"""docs/configuration.md: nodes notice a change to a secret within a second or two.

The store's password is rotated: the store takes both, `password_file` gets the new one, and the store drops the old.
Later its connections break. With --control the fleet file gets a blank line too.
"""

import time

from lib.check import eventually, require, run
from lib.users import CONTROL, capped, new_id, shop


def check() -> str:
    with shop() as users:
        fleet, store = users.fleet, users.redis()
        store("ACL", "SETUSER", "bidding", "on", ">first", "~tl*", "+@all")
        users.lay_out(store)
        password = fleet.dir / "secrets/valkey"
        password.write_text("first")
        place = {"address": store.address, "user": "bidding", "password_file": "secrets/valkey"}
        fleet.settings["regions"][0]["profile_store"] = place
        fleet.save()
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.nodes)
        fleet.create(capped("sale"))
        users.bid("sale", new_id())
        store("ACL", "SETUSER", "bidding", ">second")
        password.write_text("second")
        if CONTROL:
            with fleet.file.open("a") as file:
                file.write("\n")
        time.sleep(8)
        store("ACL", "SETUSER", "bidding", "<first")
        users.bid("sale", new_id())
        store("CLIENT", "KILL", "USER", "bidding")
        time.sleep(3)
        eventually(lambda: users.ask("sale", new_id()), 15)
        bids = users.count("sale", new_id())
        figure = f"after the password was rotated and the connections broke, {bids} of 40 requests got a capped bid"
        require(bids > 0, figure)
        return figure


run(check)
