"""K31: a visitor whose pixel got 204 must get no bid from a campaign that blocks that audience.

2,500 browsers call the pixel in 2.5 s while the ledger stands still, as in an election. Any other answer than 204
passes, and so does a list that then blocks everybody. With --control the ledger stands still before the calls.
"""

import secrets
import signal
import time

from lib.check import require, run
from lib.users import CONTROL, blocking, capped, new_id, shop
from lib.users_common import found, live


def check() -> str:
    with shop() as s:
        found(s)
        fleet, taken = s.fleet, []
        pixel = live(s, "buyers")["pixel_url"]
        fleet.create(blocking("prospects", "buyers"), capped("other"))
        s.bid("prospects", new_id())

        def visit() -> None:
            began = time.monotonic()
            for number in range(2_500):
                id = secrets.token_hex(16)
                if fleet.client.call("GET", pixel, headers={"Cookie": f"tamberlane_id={id}"}).status == 204:
                    taken.append(id)
                time.sleep(max(0, began + number / 1_000 - time.monotonic()))

        fleet.ledgers[0].signal(signal.SIGSTOP)
        time.sleep(2.5) if CONTROL else visit()
        fleet.ledgers[0].signal(signal.SIGCONT)
        time.sleep(5)
        s.bid("other", new_id())
        if CONTROL:
            visit()
        time.sleep(10)
        bought = sum(bool(s.ask("prospects", {"user": {"buyeruid": id}})) for id in taken)
        audience = s.audience("buyers")
        figure = (
            f"{len(taken):,} pixels got 204, and over 10 s later {bought} of those users get a bid from the campaign"
            f" that blocks them; the audience shows {audience['additions']:,} additions and"
            f" {'a' if 'warning' in audience else 'no'} warning"
        )
        require(not bought, figure)
        return figure


run(check)
