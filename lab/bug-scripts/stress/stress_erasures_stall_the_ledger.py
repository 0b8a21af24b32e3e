"""Erasures that are sent many at once, as docs/privacy.md advises, stop no bids (R23).

The fleet has 9,000 live audiences, all empty, and one campaign that needs no profile. 1,500 users are erased at once,
500 at each ledger node. With --control the fleet has 10 audiences.
"""

import os
import time
import uuid
from collections import Counter

import lib.client
from lib.check import in_parallel, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.refusals import admin_at
from lib.stress_common import CONTROL, storm

AUDIENCES, ERASURES = 10 if CONTROL else 9000, 1500
os.environ["TAMBERLANE_JAVA_OPTS"] = "-Xmx1g"
lib.client.TIMEOUT_S = 60


def check() -> str:
    with local_cluster(1, 1, "0", options=["--profiles"]) as cluster, storm(cluster, 1_000_000, "500m") as load:
        cluster.create([campaign("c0")])
        live = {"advertiser": "acme", "member_ttl": "30d"}
        in_parallel(lambda n: cluster.api("PUT", f"/v1/audiences/a{n}", live), range(AUDIENCES), 100)
        erase = lambda n: admin_at(cluster, cluster.ledgers[n % 3], "DELETE", f"/v1/users/{uuid.uuid4()}").status
        load.stream("plain", rate=500, wins=0.2)
        for _ in range(3):  # warms the nodes up
            require(set(in_parallel(erase, range(12))) == {200}, "set-up: a few erasures were refused")
        load.gaps()
        before, began = load.counts(), time.monotonic()
        answers = Counter(in_parallel(erase, range(ERASURES), ERASURES))
        seconds = time.monotonic() - began
        time.sleep(10)
        gap_s, after = load.gaps().get("plain", 0) / 1000, load.counts()
    refused = after.get("win_503", 0) - before.get("win_503", 0)
    figure = (
        f"with {AUDIENCES} audiences, {ERASURES} erasures took {seconds:.0f} s and got {dict(answers)}; "
        f"a plain campaign made no bid for {gap_s:.1f} s, and {refused} wins got 503"
    )
    require(gap_s < 2, figure)
    return figure


run(check)
