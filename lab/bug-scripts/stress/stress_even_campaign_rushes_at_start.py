# Expected to fail: equal campaigns had spent
"""Equal `even` campaigns under equal, steady traffic spend alike, and lead their plans by about 0.5% at most (K106).

Twelve campaigns of $100 are made at one moment. Each gets 100 matches a second, and wins every bid. Six get them at
once, and six from the fifth second on. With --control all get them at once.
"""

import os
import sys
import time
from datetime import datetime

import lib.load
from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.refusals import spend_lines

CONTROL = "--control" in sys.argv
BUDGET, SECONDS = 100, 40
os.environ["TAMBERLANE_JAVA_OPTS"] = "-Xmx400m"


def planned(cluster, name: str) -> float:
    """What its plan allows by 6 s from now, which is the documented lead in time."""
    first, second = cluster.api("GET", f"/v1/campaigns/{name}/money").json()["plan"][:2]
    start, end = (datetime.fromisoformat(point["time"]).timestamp() for point in (first, second))
    return float(second["planned"]) * (time.time() + 6 - start) / (end - start)


def check() -> str:
    with local_cluster(1, 2, "0", options=["--ledgers", "1"]) as cluster, lib.load.load(
        cluster, 1_000_000, "400m"
    ) as load:
        cluster.create([campaign("c99")])
        load.stream("warm", rate=200, first=99, delay=50)
        time.sleep(8)
        load.stream("prompt", rate=600, campaigns=6, delay=50)
        if CONTROL:
            load.stream("later", rate=600, first=6, campaigns=6, delay=50)
        cluster.create([campaign(f"c{n}", str(BUDGET), pacing="even") for n in range(12)])
        time.sleep(5)
        load.stream("later", rate=600, first=6, campaigns=6, delay=50)
        time.sleep(SECONDS - 5)
        load.stop()
        load.drained(10)
        spent = [float(spend_lines(cluster)[f"c{n}"]["charged"]) for n in range(12)]
        plan = planned(cluster, "c6")
    require(min(spent) > 0, "set-up: a campaign never won")
    lead = 100 * (max(spent) - plan) / BUDGET
    figure = (
        f"after {SECONDS} s the plan was at ${plan:.2f}; equal campaigns had spent ${min(spent):.2f} to"
        f" ${max(spent):.2f}, a lead of up to {lead:.2f}% of the budget"
    )
    print(*(f"{each:.3f}" for each in spent))
    require(lead <= 0.6, figure)
    return figure


run(check)
