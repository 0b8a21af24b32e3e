"""A replica behind a slow link must catch up from the leader's log, as it does from a snapshot (L6, L14, O11).

A follower is stopped, 13 MB of campaigns are imported, and the follower starts again. Its link carries 0.5 MB a second,
so it needs about half a minute. With --control the link carries 4 MB a second.
"""

import asyncio
import base64
import os
import time
from contextlib import suppress

from lib.ledger_network import Network
from lib.ledger_rig import CONTROL, rig
from lib.check import eventually, require, run
from lib.cluster import NDJSON, json_lines
from lib.fixtures import banner, campaign

BYTES_PER_S = float(os.environ.get("RATE", 4e6 if CONTROL else 5e5))
CAMPAIGNS, PATIENCE_S = 4000, 100


class SlowNetwork(Network):
    """Passes the Raft traffic to one node at a limited rate. It buffers one piece, and drops nothing."""

    slow_node, carried = None, 0

    async def _pipe(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, route: dict) -> None:
        with suppress(OSError):
            while data := await reader.read(1 << 15):
                if route["to"] == self.slow_node:
                    self.carried += len(data)
                    await asyncio.sleep(len(data) / BYTES_PER_S)
                writer.write(data)
                await writer.drain()
        writer.close()


def with_markup(number: int) -> dict:
    return campaign(f"c{number}", creatives=[banner(markup=f"<p>{base64.b32encode(os.urandom(2000)).decode()}</p>")])


def check() -> str:
    with rig("-Xmx600m -XX:TieredStopAtLevel=1", options=["--ledgers", "3"], regions=1, rtt="0") as made:
        cluster, network = made.cluster, SlowNetwork(made.cluster)
        follower = made.others(made.leader())[-1]
        cluster.kill(follower)
        headers = {"Authorization": f"Bearer {cluster.settings['admin_token']}", "Content-Type": NDJSON}
        rows = json_lines([with_markup(number) for number in range(CAMPAIGNS)])
        call = cluster.client.call("POST", made.others(follower)[0].admin_url + "/v1/campaigns", rows, headers)
        require(call.status in (200, 201), f"set-up: the import got {call.status}")

        network.slow_node, began = follower.name, time.monotonic()
        follower = made.launch(follower)
        is_ready = eventually(lambda: made.is_ready(follower), PATIENCE_S, 1)
        figure = (
            f"after {time.monotonic() - began:.0f} s the follower had been sent {network.carried / 1e6:.0f} MB"
            f" for an import of {len(rows) / 1e6:.0f} MB, and says"
            f" {cluster.client.call('GET', follower.url + '/readyz').text!r}"
        )
        require(is_ready, figure)
        return figure


run(check)
