"""A dead bidder's money waits only for the window under which it was leased (B4, R4).

The window is 10 s. A bidder bids and is killed, and the window is then raised to 10 minutes. Another bidder goes on
for 15 s, and all its bids win at once. The dead one's money is due back within the lease, 30 s and the old window.
With --control the window stays as it is.
"""

import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.refusals import CONTROL

WINDOW_S, LEASE_S = 10, 10
DUE_S = LEASE_S + 30 + WINDOW_S


def check() -> str:
    with local_cluster(regions=1, bidders=2, rtt="0", window_s=WINDOW_S, options=["--ledgers", "1"]) as cluster:
        cluster.create([campaign("sale", budget="10")])
        exchange, (bidder, other) = Exchange(cluster), cluster.bidders
        for _ in range(20):
            exchange.get_bid("sale", bidder)
        cluster.kill(bidder)
        killed = time.monotonic()
        if not CONTROL:
            fleet = cluster.dir / "fleet.yaml"
            fleet.write_text(fleet.read_text().replace(f'win_window: "{WINDOW_S}s"', 'win_window: "600s"'))
        while time.monotonic() - killed < 15:
            require(
                exchange.notify(other, exchange.get_bid("sale", other).notice()).status == 204,
                "a win was not acknowledged",
            )
        cluster.api("PATCH", "/v1/campaigns/sale", {"status": "paused"})
        eventually(lambda: not cluster.spend("sale")["held"], 2 * DUE_S, 1)
        took, held = time.monotonic() - killed, cluster.spend("sale")["held"]
        require(
            took <= DUE_S,
            f"${held} of a $10 budget is held {took:.0f} s after its bidder died; it was due in {DUE_S} s",
        )
        return f"the money was back {took:.0f} s after its bidder died"


run(check)
