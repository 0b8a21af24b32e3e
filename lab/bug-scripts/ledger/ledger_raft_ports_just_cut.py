# Expected to fail: the refusals took
# Processors: 4
"""A pause that arrives just as the Raft ports are cut, while the links stay whole, is refused within 0.5 s (R6).

With --control the links are cut too.
"""

import re
import time

from lib.ledger_network import Network
from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.refusals import CONTROL, admin_at


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--ledgers", "3"]) as cluster:
        cluster.create([campaign("sale")])
        network, times = Network(cluster), []
        ports = [int(port) for port in re.findall(r"raft_port: (\d+)", (cluster.dir / "fleet.yaml").read_text())]
        for node in cluster.ledgers:
            pause = lambda: admin_at(cluster, node, "PATCH", "/v1/campaigns/sale", {"status": "paused"})
            require(eventually(lambda: pause().status == 200, 30, 0.5), "set-up: the ledger takes no edit")
            time.sleep(2)
            network.cut_ports(ports)
            network.cut(cluster.ledgers if CONTROL else [], cluster.ledgers)
            call = pause()
            network.heal()
            require(call.status == 503, f"the pause got {call.status}")
            times.append(round(call.answered - call.sent, 2))
        require(sorted(times)[1] <= 0.5, f"the refusals took {times} s")
        return f"the refusals took {times} s"


run(check)
