"""Clicks, conversions and pixels that a new bidder takes during an outage must be counted, though it is then killed.

The region's only broker is down while 20 of each arrive, and none is sent again. The bidder is killed a second after
the last answer. With --control it is not killed.
"""

import secrets
import time

from lib.check import eventually, in_parallel, require, run
from lib.known_common import addresses, tagged
from lib.users import CONTROL, shop
from lib.users_common import live

EACH = 20


def check() -> str:
    with shop() as s:
        s.found()
        fleet = s.fleet
        pixel = live(s, "buyers")["pixel_url"]
        fleet.create(tagged("shop"))
        paths = [path for bid in fleet.bids("shop", EACH) for path in addresses(bid)]
        fleet.kill(*fleet.brokers)
        for _ in range(EACH):
            fleet.client.call("GET", pixel, headers={"Cookie": f"tamberlane_id={secrets.token_hex(16)}"})
        in_parallel(fleet.notify, paths)
        time.sleep(1)
        killed = [] if CONTROL else fleet.bidders
        fleet.kill(*killed)
        fleet.start(*fleet.brokers, *killed)

        def counts() -> tuple[int, int, int]:
            spend = fleet.spend("shop")
            return spend["clicks"], spend["conversions"], s.audience("buyers")["members"]

        eventually(lambda: counts() == (EACH,) * 3, 30, 0.5)
        figure = f"of {EACH} each, the clicks, conversions and members counted are {counts()}"
        require(counts() == (EACH,) * 3, figure)
        return figure


run(check)
