"""R6, A9: a node that loses its majority during a bulk edit says so in about a second, so that another can be tried.

A follower's region is cut off while it saves 20,000 pauses. The other two go on. The time from the cut to the end of
the answer must be under 3 s. With --control the bulk edit is sent 3 s after the cut.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.admin_tools import CONTROL, CSV, call, leader_of
from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign

CAMPAIGNS = 20_000
LIMIT_S = 3


def check() -> str:
    with local_cluster(regions=3, rtt="150") as cluster, ThreadPoolExecutor(1) as pool:
        names = [f"c{number:05}" for number in range(CAMPAIGNS)]
        cluster.create([campaign(name) for name in names])
        leader = leader_of(cluster)
        node = next(each for each in cluster.ledgers if each != leader)
        file = "id,status\n" + "".join(f"{name},paused\n" for name in names)

        def send():
            return call(cluster, node, "PATCH", "/v1/campaigns", file, CSV), time.monotonic()

        if CONTROL:
            cluster.partition(node.region)
            time.sleep(3)
            since, sent = time.monotonic(), pool.submit(send)
        else:
            sent = pool.submit(send)
            begun = lambda: '"paused"' in call(cluster, leader, "GET", f"/v1/campaigns/{names[0]}").text
            require(eventually(begun, 60, 0.005), "the bulk edit did not begin")
            cluster.partition(node.region)
            since = time.monotonic()
        answer, ended = sent.result()
        require(answer.status == 503, f"not exercised: the bulk edit got {answer.status}")
        figures = f"503 came after {ended - since:.1f} s: {answer.json()['detail']}"
        require(ended - since < LIMIT_S, figures)
        return figures


run(check)
