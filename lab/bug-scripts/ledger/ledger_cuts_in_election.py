"""The nodes that keep a majority take every cut while the leader's region is lost, though they forward many notices.

The ledger's own links carry 100 KB a second for each connection, as a cold one may. The survivors' brokers can't reach
the new leader, so their wins go through the other two nodes. Each of the three gets a
cut every 0.2 s for 4 s. With --control there are no wins.
"""

import asyncio
import re
import time
from concurrent.futures import ThreadPoolExecutor

import lib.load
from lib.admin_tools import call
from lib.ledger_network import Network
from lib.ledger_rig import CONTROL, rig
from lib.check import Json, require, run
from lib.cluster import Cluster
from lib.fixtures import campaign

BYTES_PER_S, WINS_PER_S, CUTS = 100_000, 4_000, 20


class ColdLinks(Network):
    def __init__(self, cluster: Cluster) -> None:
        ports = re.findall(r"link_port\W+(\d+)", (cluster.dir / "fleet.yaml").read_text())
        self.link_ports, self.is_cold = set(map(int, ports)), False
        super().__init__(cluster)

    async def _pipe(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, route: Json) -> None:
        if "ledger" in route["from"] and route["target_port"] in self.link_ports:
            read = reader.read

            async def read_slowly(_: int) -> bytes:
                data = await read(4096)
                await asyncio.sleep(len(data) / BYTES_PER_S if self.is_cold else 0)
                return data

            setattr(reader, "read", read_slowly)
        await super()._pipe(reader, writer, route)


def check() -> str:
    with rig("-Xmx600m -XX:TieredStopAtLevel=1", options=["--brokers", "1"]) as made, ThreadPoolExecutor(60) as pool:
        cluster, network = made.cluster, ColdLinks(made.cluster)
        time.sleep(4)
        cluster.create([campaign(f"c{number}") for number in range(100)])
        cluster.create([campaign(f"victim{number}") for number in range(3 * CUTS + 5)])
        with lib.load.load(cluster, 200_000, "600m") as load:
            load.counts()
            victims = (f"/v1/campaigns/victim{number}" for number in range(3 * CUTS + 5))
            for node in cluster.ledgers:
                call(cluster, node, "PATCH", next(victims), {"daily_budget": 1})
            if not CONTROL:
                load.stream("a", rate=WINS_PER_S, campaigns=100)
            # Followers doubt no leader for its silence in its first 10 s.
            time.sleep(11)

            lost = made.leader().region
            survivors = [node for node in cluster.ledgers if node.region != lost][-3:]
            away = survivors + [node for node in cluster.nodes if node.region != lost and node.role != "ledger"]
            network.cut([node for node in cluster.nodes if node not in away], away)
            network.is_cold, sent = True, []
            for _ in range(CUTS):
                sent += [
                    pool.submit(call, cluster, node, "PATCH", next(victims), {"daily_budget": 1}) for node in survivors
                ]
                time.sleep(0.2)
                leaders = [node for node in survivors if made.view(node).get("leader") == node.name]
                network.cut(leaders, [node for node in away if node.role == "broker"])
            answers = [each.result() for each in sent]
            load.stop()
    refused = [answer for answer in answers if answer.status != 200]
    figure = f"{len(refused)} of {len(answers)} cuts were refused; the slowest answer took "
    figure += f"{max(answer.seconds for answer in answers):.1f} s"
    require(not refused, f"{figure}, with {lost} lost: {[round(answer.seconds, 2) for answer in refused]}")
    return figure


run(check)
