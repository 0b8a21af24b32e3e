"""R37, U22: while a store is silent, campaigns that need it don't bid, and the others do.

Many capped campaigns match a site, and so does a cheaper one with no cap. The profiles node is killed. With --control
the capped campaigns are for another site. An argument sets their number.
"""

import sys
import time

from lib.admin import CONTROL, ask, await_bid, one_region
from lib.check import require, run
from lib.fixtures import campaign
from lib.users import capped, new_id

CAPPED = next((int(word) for word in sys.argv if word.isdigit()), 12_000)


def check() -> str:
    site = {"properties": ["other.example" if CONTROL else "news.example"]}
    with one_region("--profiles") as cluster:
        cluster.create([capped(f"c-{n}", cpm=f"{3 + n % 500 / 100:.2f}", targeting=site) for n in range(CAPPED)])
        cluster.create([campaign("news", targeting={"properties": ["news.example", "alone.example"]})])
        await_bid(cluster, "alone", 60)
        time.sleep(5)

        def answered(requests: int) -> int:
            return sum(bool(time.sleep(0.005) or ask(cluster, "news", user=new_id())) for _ in range(requests))

        answered(500)
        before = answered(200)
        cluster.kill(*(node for node in cluster.nodes if node.role == "profiles"))
        answered(1_000)
        after = answered(200)
        figure = f"with no store, the uncapped campaign bid on {after} of 200 requests; {before} got a bid before"
        require(after >= 180, figure)
        return figure


run(check)
