"""U21: caps and audiences stay in use while files of additions are taken, and an addition holds within 5 s.

One advertiser's token posts 20 files of 100,000 ids at once, spread over five ledger nodes as a balancer would.
Another advertiser's capped campaign must go on bidding. With --control the same files go to one node, four at a time.
A file that is refused is not sent again, so a refusal passes.
"""

import time

from lib import client
from lib.check import in_parallel, require, run
from lib.users import CONTROL, capped, filler, new_id, shop
from lib.users_common import found, live, try_add, watching

FILES = 20
AT_ONCE = 4 if CONTROL else FILES
client.TIMEOUT_S = 120


def check() -> str:
    with shop() as s:
        token = found(s, s.redis(), limited=["zenith"], ledgers=5)["zenith"]
        fleet = s.fleet
        live(s, "customers", advertiser="zenith")
        fleet.create(capped("once"))
        s.bid("once", new_id())
        for node in fleet.ledgers:  # warms each node's path
            try_add(s, "customers", filler(20_000, node.name), token, at=node)
        files = [filler(100_000, f"f{number}-") for number in range(FILES)]

        def send(sender: int) -> list[int]:
            node = fleet.ledgers[0 if CONTROL else sender % 5]
            return [try_add(s, "customers", ids, token, at=node).status for ids in files[sender::AT_ONCE]]

        time.sleep(2)
        with watching(s, "once") as watch:
            statuses = sum(in_parallel(send, range(AT_ONCE)), [])
            took = time.monotonic() - watch.began
            s.bid("once", new_id(), seconds=90)
        figure = (
            f"{statuses.count(200)} of {FILES} files were taken in {took:.0f} s, and another advertiser's capped"
            f" campaign made no bid for {watch.longest_gap:.1f} s ({len(watch.bids)} bids in {watch.requests} requests)"
        )
        require(watch.longest_gap < 3, figure)
        return figure


run(check)
