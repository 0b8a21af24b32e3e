"""A preferred region that is cut off, or reaches only the leader, costs no election. It leads again once it is back."""

import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster

WATCHED_S = 40  # longer than a node waits before it asks to lead


def check() -> str:
    with local_cluster(4, 1, "70-150") as cluster:
        (far,) = (node for node in cluster.ledgers if node.region == cluster.regions[-1])
        shard = lambda: cluster.api("GET", "/v1/ledger/members").json()["shards"][0]

        def stays_elsewhere(case: str) -> None:
            before = shard()
            time.sleep(WATCHED_S)
            require(shard()["term"] == before["term"], f"{case}: {before} became {shard()}")

        cluster.cli("ledger", "lead", far.region, seconds=90)
        cluster.partition(far.region)
        require(eventually(lambda: shard()["leader"] not in (None, far.name), 30), "nobody took over")
        time.sleep(5)
        stays_elsewhere("cut off")

        leader = shard()["leader"]
        others = ",".join(node.name for node in cluster.ledgers if node.name not in (leader, far.name))
        cluster.heal()
        cluster.cli("cluster", "cut", far.name, others)
        time.sleep(15)
        cluster.cli("ledger", "lead", far.region, "--wait", "0", must_succeed=False)
        stays_elsewhere("reaching only the leader")

        cluster.heal()
        began = time.monotonic()
        require(eventually(lambda: shard()["leader"] == far.name, 120, 1), "it did not lead again")
        return f"it led again {time.monotonic() - began:.0f} s after its links were mended"


run(check)
