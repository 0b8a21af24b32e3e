"""A14: without --yes, an import never raises a budget more than tenfold or from zero.

A script imports 40,000 budgets, each from 900 to 1,000. While it runs, someone cuts one campaign to zero.
With --control the cut comes just before the import, which is then refused.
"""

import sys

from lib.check import TAMBERLANE, child, eventually, require, run
from lib.cluster import Cluster, local_cluster
from lib.fixtures import campaign

CONTROL = "--control" in sys.argv
NAMES = [f"c{number:05}" for number in range(40_000)]


def budget_of(cluster: Cluster, name: str) -> str:
    return str(cluster.api("GET", f"/v1/campaigns/{name}").json()["daily_budget"])


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign(name, budget="900", status="paused") for name in NAMES])
        file, log, last = cluster.scratch / "budgets.csv", cluster.scratch / "import.log", NAMES[-1]
        file.write_text("id,daily_budget\n" + "".join(f"{name},1000\n" for name in NAMES))

        def cut() -> None:
            cluster.api("PATCH", f"/v1/campaigns/{last}", {"daily_budget": "0"})

        if CONTROL:
            cut()
        argv = TAMBERLANE, "campaigns", "import", str(file), "--dir", str(cluster.dir)
        with log.open("w") as out, child(*argv, stdout=out, stderr=out) as process:
            if not CONTROL:
                began = eventually(lambda: budget_of(cluster, NAMES[0]) == "1000.00", 60, 0.001)
                require(began, "setup: the import saved nothing")
                cut()
            status = process.wait(120)
        path = f"/v1/budget-changes?campaign={last}&format=csv"
        steps = [line.split(",")[5] for line in cluster.api("GET", path).text.splitlines()[1:]]
        require(steps != ["900.00", "1000.00", "0.00"], "setup: the import was over before the cut")
        require(
            steps == ["900.00", "0.00"],
            f"the budget went {' to '.join(steps)}, and the import exited {status}: {log.read_text()[-60:]!r}",
        )
        return f"the cut stands, and the import exited {status}"


run(check)
