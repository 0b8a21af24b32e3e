#!/usr/bin/env python3
"""A14: without --yes, an import never raises a budget or a price more than tenfold or from zero.

A script imports 40,000 small raises. While it runs, someone cuts the last campaign's price to a cent. Or someone halves
its budget, so that the row is planned again, and then cuts it to zero. With --control the cuts come before the import.
"""

from functools import partial

from admin_tools import CONTROL, CSV, call, leader_of, start_command, stored
from lib.check import eventually, require, run, run_parts
from lib.cluster import Cluster, local_cluster
from lib.fixtures import campaign

NAMES = [f"c{number:05}" for number in range(40_000)]
LAST = NAMES[-1]


def price(cluster: Cluster) -> None:
    file = cluster.scratch / "prices.csv"
    file.write_text("id,bid_cpm\n" + "".join(f"{name},2.10\n" for name in NAMES))
    cut = partial(cluster.api, "PATCH", f"/v1/campaigns/{LAST}", {"bid_cpm": "0.01"})
    if CONTROL:
        cut()
    with start_command(cluster, [leader_of(cluster)], "campaigns", "import", file) as process:
        if not CONTROL:
            require(eventually(lambda: stored(cluster, NAMES[0])["bid_cpm"] == "2.10", 60, 0.001), "setup: no import")
            require(cut().json()["version"] == 2, "setup: the import was over before the cut")
        process.communicate(timeout=120)
    now = stored(cluster, LAST)["bid_cpm"]
    require(now == "0.01", f"the price went from 0.01 to {now}, and the import exited {process.returncode}")


def second_round(cluster: Cluster) -> None:
    leader, file = leader_of(cluster), cluster.scratch / "budgets.csv"
    file.write_text("id,daily_budget\n" + "".join(f"{name},1000\n" for name in NAMES))
    halves = "id,daily_budget\n" + "".join(f"{name},450\n" for name in NAMES[-15_000:])
    cut = partial(call, cluster, leader, "PATCH", f"/v1/campaigns/{LAST}", {"daily_budget": "0"})

    def is_raised(name: str) -> bool:
        path = f"/v1/campaigns/{name}"
        return bool(
            eventually(lambda: '"daily_budget":"1000.00"' in call(cluster, leader, "GET", path).text, 60, 0.001)
        )

    if CONTROL:
        cut()
    with start_command(cluster, [leader], "campaigns", "import", file) as process:
        if not CONTROL:
            require(is_raised(NAMES[0]), "setup: no import")
            require(call(cluster, leader, "PATCH", "/v1/campaigns", halves, CSV).status == 200, "setup: not halved")
            require(is_raised(NAMES[-15_000]), "setup: no second round")
            cut()
        process.communicate(timeout=120)
    lines = cluster.api("GET", f"/v1/budget-changes?campaign={LAST}&format=csv").text.splitlines()[1:]
    steps = [line.split(",")[5] for line in lines]
    require(steps[-2:] != ["1000.00", "0.00"], f"setup: the import was over before the cut, {steps}")
    require(steps[-1] == "0.00", f"the budget went {' to '.join(steps)}, and the import exited {process.returncode}")


def check() -> str:
    with local_cluster(regions=3) as cluster:
        cluster.create([campaign(name, budget="900", status="paused") for name in NAMES])
        return run_parts({"price": partial(price, cluster), "second round": partial(second_round, cluster)})


run(check)
