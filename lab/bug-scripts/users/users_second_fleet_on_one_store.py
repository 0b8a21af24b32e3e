"""A second fleet that is pointed at the first one's store must leave it alone, and say why (U22, U33)."""

import time

from lib.check import eventually, require, run
from lib.users import blocking, new_id, shop


def check() -> str:
    with shop() as first, shop() as second:
        first.found(store := first.redis())
        first.fleet.create(blocking("shoes", "buyers"))
        first.upload("buyers", [buyer := new_id()])
        first.bid("shoes", new_id())

        second.fleet.free_port = first.fleet.free_port
        second.lay_out(store)
        second.fleet.prepare(second.fleet.ledgers[0], "init")
        second.fleet.start(*second.fleet.ledgers)
        second.fleet.launch(second.profiles)

        def says_why() -> bool:
            return "is fed by" in second.fleet.client.call("GET", second.profiles.url + "/readyz").text

        require(eventually(says_why, 40), "the second fleet's node does not say that the store is taken")
        time.sleep(12)
        require(says_why(), "the second fleet's node took the store over")
        first.bid("shoes", new_id())
        require(first.count("shoes", buyer) == 0, "a blocked user got a bid")
        return "the first fleet bids on, and the second says why it is unready"


run(check)
