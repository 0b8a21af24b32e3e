"""A sheet of budgets of 5 KB runs ledger nodes out of memory, one after another.

Its rows have an empty `total_budget`, as an export gives them, and all but one change nothing. The control lacks that
column.
"""

import time

from lib.admin import CONTROL, one_region
from lib.admin_tools import require_all_alive, stored
from lib.check import require, run
from lib.fixtures import AMPLE, banner, campaign


def check() -> str:
    with one_region(heap="2g") as cluster:
        cluster.kill(*(node for node in cluster.nodes if node.role != "ledger"))  # only to spare the machine's memory
        names = [f"c{n:04}" for n in range(300)]  # 450 MB of a shard's 1 GiB
        ads = [banner(id=f"ad{n}", markup=f"<div>{'Spring sale ' * 5000}</div>") for n in range(25)]
        for start in range(0, len(names), 5):
            cluster.create([campaign(name, creatives=ads) for name in names[start:][:5]])
        names.insert(0, "small")
        cluster.create([campaign("small")])
        require_all_alive(cluster, "set-up: the creation")
        heading, cell = ("", "") if CONTROL else (",total_budget", ",")
        rows = [f"{name},{0 if name == names[0] else AMPLE}{cell}" for name in names]
        file = cluster.scratch / "budgets.csv"
        file.write_text("\n".join([f"id,daily_budget{heading}", *rows]) + "\n")
        done = cluster.cli("campaigns", "import", file, seconds=150, must_succeed=False)
        print(done.stdout, done.stderr)
        time.sleep(5)
        require_all_alive(cluster, f"an import of {file.stat().st_size} bytes")
        require(
            stored(cluster, names[0])["daily_budget"] == "0.00", f"the import exited {done.returncode}, and cut nothing"
        )
        return "the cut was made, and all ledger nodes live"


run(check)
