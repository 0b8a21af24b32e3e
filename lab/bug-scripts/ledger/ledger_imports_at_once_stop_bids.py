"""Several imports at once over slow links must not stop other campaigns, or delay a pause (L5, A7, A26, R23).

Each link between the three ledger nodes carries 0.2 MB a second. 5.6 MB of campaigns are imported in eight calls at
once (or IMPORTS), and 8 s later another campaign is paused. With --control the same campaigns go in one call.
With --everywhere the calls go to all three nodes, and with --large two campaigns of 2 MB take their place.
"""

import asyncio
import base64
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from lib.ledger_network import Network
from lib.ledger_rig import CONTROL, rig
from lib import client
from lib.check import require, run
from lib.cluster import NDJSON, json_lines
from lib.exchange import Exchange
from lib.fixtures import banner, campaign

BYTES_PER_S, CAMPAIGNS, PAUSE_S, WATCH_S = float(os.environ.get("RATE", 2e5)), 1600, 8, 30
IMPORTS = 1 if CONTROL else int(os.environ.get("IMPORTS", 8))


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


def large(number: int) -> dict:
    ads = [banner(id=f"ad{ad}", markup=f"<p>{base64.b32encode(os.urandom(31_000)).decode()}</p>") for ad in range(40)]
    return campaign(f"c{number}", creatives=ads)


def with_markup(number: int) -> dict:
    return campaign(f"c{number}", creatives=[banner(markup=f"<p>{base64.b32encode(os.urandom(2000)).decode()}</p>")])


def check() -> str:
    client.TIMEOUT_S = 100
    with rig("-Xmx600m -XX:TieredStopAtLevel=1", options=["--ledgers", "3"], regions=1, rtt="0") as made:
        cluster, network, exchange = made.cluster, SlowNetwork(made.cluster), Exchange(made.cluster)
        time.sleep(4)
        leader, (bidder,) = made.leader(), cluster.bidders
        cluster.create([campaign("sale"), campaign("paused")])
        exchange.get_bid("sale", bidder)
        headers = {"Authorization": f"Bearer {cluster.settings['admin_token']}", "Content-Type": NDJSON}
        rows = [with_markup(number) for number in range(CAMPAIGNS)]
        files = [json_lines(rows[first::IMPORTS]) for first in range(IMPORTS)]
        if "--large" in sys.argv:
            files = [json_lines([large(number)]) for number in range(2)]
        nodes = cluster.ledgers if "--everywhere" in sys.argv else [leader]
        network.is_slow, pause = True, None
        with ThreadPoolExecutor(IMPORTS + 1) as pool:
            urls = [node.admin_url + "/v1/campaigns" for node in nodes] * IMPORTS
            imports = [pool.submit(cluster.client.call, "POST", url, file, headers) for url, file in zip(urls, files)]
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
            f" the pause got {call.status} in {call.answered - call.sent:.1f} s;"
            f" the imports got {[each.result().status for each in imports]}"
            f" in {max(each.result().answered for each in imports) - imports[0].result().sent:.1f} s"
        )
        require(gap[0] < 4 and call.status == 200 and call.answered - call.sent < 4, figure)
        require(all(each.result().status == 200 for each in imports), figure)
        return figure


run(check)
