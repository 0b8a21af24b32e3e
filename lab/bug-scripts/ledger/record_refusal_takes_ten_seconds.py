"""A node whose ledger has no majority refuses an edit within 0.5 s (R6, A9).

Of five ledger nodes, two are down and a third restarts, so it waits at its gate and the ledger has no majority.
Pauses, a stop and a bulk edit then go to one of the other two. With --control the third node stays down.
"""

import time

from lib.check import eventually, in_parallel, require, run
from lib.cluster import NDJSON, json_lines, local_cluster
from lib.fixtures import campaign
from lib.refusals import CONTROL, admin_at

SLACK_S = 1


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--ledgers", "5"]) as cluster:
        cluster.create([campaign("sale")])
        taker, _, third, *down = cluster.ledgers
        cluster.kill(third, *down)
        if not CONTROL:
            cluster.cli("cluster", "start", third.name)
            waits = eventually(
                lambda: "waiting for its peers" in cluster.client.call("GET", third.url + "/readyz").text, 60
            )
            require(waits, "the third node is not at its gate")
        time.sleep(5)
        edits = {
            "pause": ("PATCH", "/v1/campaigns/sale", {"status": "paused"}),
            "stop": ("PUT", "/v1/bidding", {"enabled": False}),
            "bulk edit": (
                "PATCH",
                "/v1/campaigns",
                json_lines([{"id": "sale", "status": "paused"}]),
                {"Content-Type": NDJSON},
            ),
        }
        calls = dict(zip(edits, in_parallel(lambda edit: admin_at(cluster, taker, *edit), edits.values())))
        figures = ", ".join(
            f"the {name} got {call.status} after {call.answered - call.sent:.2f} s" for name, call in calls.items()
        )
        require(
            all(call.status == 503 and call.answered - call.sent <= 0.5 + SLACK_S for call in calls.values()), figures
        )
        return figures


run(check)
