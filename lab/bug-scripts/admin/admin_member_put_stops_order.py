"""A member's pause is confirmed, and stops no other member, while its order's budget is being raised.

On two shards in three regions, a program raises an order's budget again and again. Meanwhile a `PUT` and then a sheet
pause a campaign that has always been in the order. With --control the order is not raised.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, one_bid


def check() -> str:
    with local_cluster(regions=3, window_s=5, options=["--ledgers", "3", "--shards", "2"]) as cluster:
        cluster.api("PUT", "/v1/orders/o", {"advertiser": "acme", "total_budget": "100000"})
        cluster.create([campaign(name, order="o") for name in ("other", "first", "second")])
        one_bid(cluster, cluster.bidders[0], "other")
        done = threading.Event()

        def keep_raising() -> None:
            for budget in itertools.takewhile(lambda _: not done.is_set() and not CONTROL, itertools.count(100_001)):
                cluster.admin("PATCH", "/v1/orders/o", {"total_budget": str(budget)})

        def watch(*call: object) -> tuple[int, float, float]:
            """The call's status and seconds, and the other member's longest time without a bid."""
            start = last = time.monotonic()
            answer, gap = pool.submit(cluster.admin, *call), 0.0
            while not answer.done():
                if ask(cluster, cluster.bidders[0], request("other")):
                    last = time.monotonic()
                gap = max(gap, time.monotonic() - last)
                time.sleep(0.05)
            return answer.result().status, time.monotonic() - start, gap

        pool = ThreadPoolExecutor(2)
        pool.submit(keep_raising)
        time.sleep(3)
        sheet = b"id,order,status\nsecond,o,paused\n"
        seen = {
            "PUT": watch("PUT", "/v1/campaigns/first", campaign("first", order="o", status="paused")),
            "sheet": watch("PATCH", "/v1/campaigns", sheet, {"Content-Type": "text/csv"}),
        }
        done.set()
        figure = "; ".join(
            f"a member's pause by {way} got {status} after {took:.1f} s, and another made no bid for {gap:.1f} s"
            for way, (status, took, gap) in seen.items()
        )
        require(all(status == 200 and took < 6 and gap < 3 for status, took, gap in seen.values()), figure)
        return figure


run(check)
