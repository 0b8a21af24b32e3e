"""One small edit of an order runs every ledger node out of memory, and again at each restart.

With --full the shard has 40,000 campaigns and under 1 GiB, and the nodes have the 2 GB of heap of docs/sizing.md.
By default both are halved, to save time.
The control renames the order instead of giving it an end.
"""

import sys
import time

from lib.admin import CONTROL, one_region
from lib.check import eventually, require, run
from lib.cluster import NDJSON, TRY_AGAIN, json_lines
from lib.fixtures import banner, campaign

CAMPAIGNS, HEAP = (40_000, "2g") if "--full" in sys.argv else (20_000, "1g")
AD = banner(markup=f"<div>{'Spring sale ' * 2170}</div>")  # 26 KB


def check() -> str:
    with one_region(heap=HEAP) as cluster:
        cluster.kill(*(node for node in cluster.nodes if node.role != "ledger"))  # only to spare the machine's memory

        def dead() -> list[str]:
            return [node.name for node in cluster.ledgers if not node.process.is_running()]

        cluster.api("PUT", "/v1/orders/spring", {"advertiser": "acme"})
        for start in range(0, CAMPAIGNS, 500):
            rows = json_lines([campaign(f"c{n}", creatives=[AD], order="spring") for n in range(start, start + 500)])
            for _ in range(30):
                call = cluster.admin("POST", "/v1/campaigns", rows, {"Content-Type": NDJSON})
                if call.status not in TRY_AGAIN:
                    break
                time.sleep(1)
            if call.status == 507:
                break
            require(call.status == 200, f"set-up: {call}")
        time.sleep(5)
        require(not dead(), f"set-up: the import alone ended {dead()}")

        patch = {"name": "Spring"} if CONTROL else {"end_time": "2099-01-01T00:00:00Z"}
        edit = cluster.admin("PATCH", "/v1/orders/spring", patch)
        if not eventually(dead, 20):
            cluster.api("PATCH", "/v1/campaigns/c0", {"status": "paused"})
            return f"the order's edit got {edit.status}, all ledger nodes live, and a pause is taken"
        eventually(lambda: len(dead()) == 3, 20)
        first = dead()
        for name in first:
            cluster.cli("cluster", "start", name)
        cluster.read_nodes()
        eventually(lambda: len(dead()) >= len(first), 45)
        logs = [(cluster.dir / "logs" / f"{name}.log").read_text(errors="replace") for name in first]
        require(
            False,
            f"PATCH {patch} got {edit.status or 'no answer'} and ended {len(first)} of 3 ledger nodes, "
            f"{sum('OutOfMemoryError' in log for log in logs)} with OutOfMemoryError; "
            f"after a restart {len(dead())} ended again",
        )
        return ""


run(check)
