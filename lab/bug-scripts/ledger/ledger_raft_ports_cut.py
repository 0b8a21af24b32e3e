"""R6, A9: a ledger whose Raft ports are cut has no majority, though its links are whole, and says so within 0.5 s.

With --control the links are cut too.
"""

import re
import time

from lib.ledger_network import Network
from lib.check import eventually, require, run
from lib.cluster import NDJSON, json_lines, local_cluster
from lib.fixtures import campaign
from lib.refusals import CONTROL, admin_at

SLACK_S = 0.5


def check() -> str:
    with local_cluster(regions=3) as cluster:
        cluster.create([campaign("sale")])
        network, taker = Network(cluster), cluster.ledgers[0]
        edits = {
            "pause": ("PATCH", "/v1/campaigns/sale", {"status": "paused"}),
            "price": ("PATCH", "/v1/campaigns/sale", {"bid_cpm": "7.00"}),
            "stop": ("PUT", "/v1/bidding", {"enabled": False}),
            "bulk": ("PATCH", "/v1/campaigns", json_lines([{"id": "sale", "bid_cpm": 8}]), {"Content-Type": NDJSON}),
        }

        def is_whole() -> bool:
            return admin_at(cluster, taker, "PATCH", "/v1/campaigns/sale", {"bid_cpm": "3.00"}).status == 200

        require(eventually(is_whole, 30, 0.5), "setup: the ledger takes no edit")
        network.cut_ports(map(int, re.findall(r"raft_port: (\d+)", (cluster.dir / "fleet.yaml").read_text())))
        network.cut(cluster.ledgers if CONTROL else [], cluster.ledgers)
        time.sleep(3)
        calls = {name: admin_at(cluster, taker, *edit) for name, edit in edits.items()}
        figures = ", ".join(
            f"{name}: {call.status} in {call.answered - call.sent:.2f} s" for name, call in calls.items()
        )
        network.heal()
        require(
            all(call.status == 503 and call.answered - call.sent <= 0.5 + SLACK_S for call in calls.values()), figures
        )
        require(eventually(is_whole, 30, 0.5), "the ledger did not recover")
        return figures


run(check)
