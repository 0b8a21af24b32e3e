"""G6, R15: a win that is written off counts against its order's budget before any more money is granted.

An order of $100 has a member in each of two shards. The first makes one bid of $80, which lapses, and is paused. That
bid then wins late. As soon as the win has got 204, the second is asked for a bid of $30, which it must not make. Twelve
orders try this at different moments, as it is a race. A sync takes 0.15 s, as a commit across regions does. With
--control the second is asked 8 s later.
"""

import threading
import time

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import TIME_ZONE, campaign
from lib.slow_syncs import preload_slow_syncs
from lib.fleet import CONTROL, fleet_folder

BUDGET, LATE, NEXT, ORDERS = 100, 80, 30, 12


def shard_of(name: str) -> int:
    crc = 0xFFFFFFFF
    for byte in name.encode():
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return (crc ^ 0xFFFFFFFF) % 2


def check() -> str:
    names = [[f"sale{n}" for n in range(99) if shard_of(f"sale{n}") == shard] for shard in (0, 1)]
    with fleet_folder() as fleet:
        slow_down = preload_slow_syncs(fleet.dir, 0.15)
        fleet.found(ledgers=1, shards=2, win_window="5s")
        slow_down(fleet.ledgers[0])
        together = threading.Barrier(ORDERS)

        def win(bid, multiplier: int) -> None:
            notice = bid.notice().replace("${AUCTION_MULTIPLIER}", str(multiplier))
            require(eventually(lambda: fleet.notify(notice) == 204, 20), "setup: a win was not acknowledged")

        def overspends(number: int) -> str:
            first, second, order = names[0][number], names[1][number], f"o{number}"
            terms = {"advertiser": "acme", "daily_budget": str(BUDGET), "time_zone": TIME_ZONE}
            fleet.api("PUT", f"/v1/orders/{order}", terms)
            fleet.create(*(campaign(name, cpm="1000.00", order=order) for name in (first, second)))
            (late,) = fleet.bids(first, 1, imp={"qty": {"multiplier": LATE}})
            fleet.api("PATCH", f"/v1/campaigns/{first}", {"status": "paused"})
            require(eventually(lambda: not fleet.spend(first)["held"], 60, 0.5), "setup: the money did not lapse")
            together.wait(90)
            fleet.bids(second, 1)
            time.sleep(6 + 0.53 * number)

            win(late, LATE)
            held = fleet.spend(second)["held"]
            time.sleep(8 * CONTROL)
            bids = eventually(lambda: fleet.ask(second, imp={"qty": {"multiplier": NEXT}}), 3, 0.01)
            if not bids or held >= NEXT:
                return ""
            win(bids[0], NEXT)
            return (
                f"after ${fleet.spend(first)['written_off']} was written off, a member in the other shard "
                f"that held ${held} was charged ${fleet.spend(second)['charged']} for a new bid"
            )

        passed = list(filter(None, in_parallel(overspends, range(ORDERS))))
        figure = f"{len(passed)} of {ORDERS} orders of ${BUDGET} were billed ${LATE + NEXT}"
        require(not passed, f"{figure}: {passed and passed[0]}")
        return figure


run(check)
