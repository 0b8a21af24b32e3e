"""An import over slow links between ledger nodes must not stop other campaigns, or keep a pause out (L5, A7, R23).

Each link between the three ledger nodes carries 0.2 MB a second, which is ample for their usual traffic. 10 MB of
campaigns are imported, and 8 s later another campaign is paused. With --control nothing is imported.
"""

import asyncio
import base64
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from lib.ledger_network import Network
from lib.ledger_rig import CONTROL, rig
from lib.check import require, run
from lib.cluster import NDJSON, json_lines
from lib.exchange import Exchange
from lib.fixtures import banner, campaign

BYTES_PER_S, CAMPAIGNS, PAUSE_S, WATCH_S = float(os.environ.get("RATE", 2e5)), 3000, 8, 50


class SlowNetwork(Network):
    """Passes the traffic between ledger nodes at a limited rate for each connection, and drops nothing."""

    is_slow = False

    async def _pipe(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, route: dict) -> None:
        with suppress(OSError):
            while data := await reader.read(1 << 14):
                if self.is_slow and "ledger" in route["from"] and "ledger" in route["to"]:
                    await asyncio.sleep(len(data) / BYTES_PER_S)
                writer.write(data)
                await writer.drain()
        writer.close()


def with_markup(number: int) -> dict:
    return campaign(f"c{number}", creatives=[banner(markup=f"<p>{base64.b32encode(os.urandom(2000)).decode()}</p>")])


def check() -> str:
    with rig("-Xmx600m -XX:TieredStopAtLevel=1", options=["--ledgers", "3"], regions=1, rtt="0") as made:
        cluster, network, exchange = made.cluster, SlowNetwork(made.cluster), Exchange(made.cluster)
        time.sleep(4)
        leader, (bidder,) = made.leader(), cluster.bidders
        cluster.create([campaign("sale"), campaign("paused")])
        exchange.get_bid("sale", bidder)
        headers = {"Authorization": f"Bearer {cluster.settings['admin_token']}", "Content-Type": NDJSON}
        rows = json_lines([with_markup(number) for number in range(CAMPAIGNS)])
        network.is_slow, pause = True, None
        with ThreadPoolExecutor() as pool:
            if not CONTROL:
                pool.submit(cluster.client.call, "POST", leader.admin_url + "/v1/campaigns", rows, headers)
            began = last = time.monotonic()
            gap = (0.0, 0.0)
            while (now := time.monotonic()) < began + WATCH_S:
                if not pause and now > began + PAUSE_S:
                    pause = pool.submit(made.call, leader, "PATCH", "/v1/campaigns/paused", {"status": "paused"})
                gap = max(gap, (now - last, last - began))
                last = now if exchange.ask(bidder, "sale").bids else last
                time.sleep(0.05)
        call = pause.result()
        figure = (
            f"another campaign made no bid for {gap[0]:.1f} s, from {gap[1]:.1f} s;"
            f" the pause got {call.status} in {call.answered - call.sent:.1f} s"
        )
        require(gap[0] < 4 and call.status == 200, figure)
        return figure


run(check)
