"""U38, R23: erasures may be sent many at once, as the manual advises, and caps and audiences stay in use.

The fleet has 9,000 audiences, of the 10,000 that it may have, and gets 500 erasures at once. A capped campaign must go
on bidding. An erasure that is refused is not sent again, so a refusal passes. With --control the fleet has 9 audiences.
"""

import time
from collections import Counter

from lib import client, fleet as fleets
from lib.check import in_parallel, require, run
from lib.users import CONTROL, capped, new_id, shop
from lib.users_common import found, live, watching

AUDIENCES, ERASURES = 9 if CONTROL else 9_000, 500
client.TIMEOUT_S = 90
fleets.SMALL_JVM = "-Xmx768m"  # with the usual compilers


def check() -> str:
    with shop() as s:
        found(s, s.redis())
        fleet = s.fleet

        def erase(count: int) -> Counter:
            return Counter(
                in_parallel(lambda _: fleet.admin("DELETE", f"/v1/users/{new_id()}").status, range(count), count)
            )

        fleet.create(capped("once"))
        in_parallel(lambda number: live(s, f"audience-{number}"), range(AUDIENCES), 32)
        erase(50), erase(50)  # warms that path
        s.bid("once", new_id())
        with watching(s, "once") as watch:
            statuses = erase(ERASURES)
            took = time.monotonic() - watch.began
            s.bid("once", new_id())
        figure = (
            f"with {AUDIENCES:,} audiences, {ERASURES} erasures took {took:.1f} s and got {dict(statuses)},"
            f" and the capped campaign made no bid for {watch.longest_gap:.1f} s"
        )
        require(watch.longest_gap < 2, figure)
        return figure


run(check)
