"""The loss of one follower leaves the other regions bidding (L5, L6).

A follower is asked to stop one exchange in the whole fleet, and is killed 0.1 s later. The caller repeats the stop at
the leader, which confirms it. The requests are of another exchange, which is never stopped. With --control the
follower is killed 0.1 s before the stop is sent to the leader, and gets none.
"""

import threading
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.refusals import CONTROL, admin_at, leaders

STOP, KEY = {"enabled": False, "exchange": "final-losses"}, {"Idempotency-Key": "stop-1"}


def check() -> str:
    with local_cluster(regions=4) as cluster:
        cluster.create([campaign("sale")])
        exchange = Exchange(cluster)
        exchange.warm_up("sale")
        times: list[float] = []
        with exchange.traffic(["sale"], 100, lambda _: times.append(time.monotonic()), threads=8):
            time.sleep(10)
            (leader,) = leaders(cluster)
            follower = next(node for node in cluster.ledgers if node.region != leader.region)
            admin_at(cluster, follower, "PUT", "/v1/bidding", STOP)
            cluster.api("PUT", "/v1/bidding", STOP | {"enabled": True})
            time.sleep(3)
            since = time.monotonic()
            if not CONTROL:
                threading.Thread(target=admin_at, args=(cluster, follower, "PUT", "/v1/bidding", STOP, KEY)).start()
                time.sleep(0.1)
            cluster.kill(follower)
            time.sleep(0.1)
            repeat = admin_at(cluster, leader, "PUT", "/v1/bidding", STOP, KEY)
            require(repeat.status == 200, f"could not be judged: {repeat}")
            confirmed = time.monotonic() - since
            time.sleep(10)
        moments = [since, *sorted(each for each in times if each > since)]
        gap = max(later - earlier for earlier, later in zip(moments, moments[1:]))
        shown = f"the stop was confirmed in {confirmed:.1f} s, and no region bid for the other exchange for {gap:.2f} s"
        require(gap < 1, shown)
        return shown


run(check)
