"""A vote on a full disk empties `raft-meta`, so the next start throws the node's whole log away.

Three ledger nodes each have a small file system of their own, which needs root. After 100 acknowledged wins the two
followers' disks fill in a quiet moment, and the leader is killed and started again. Each node that exits gets its
room back and is started, as docs/ledger.md says. The control fills no disk.
"""

import os
import sys
import time
from contextlib import suppress

from lib.check import command, eventually, require, run
from lib.cluster import Node
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.ledger_rig import rig
from lib.small_cluster import CONTROL, SMALL_JVM

PATIENCE_S = 60


def give_own_disk(node: Node) -> None:
    aside = node.data_dir.rename(node.data_dir.with_suffix(".aside"))
    node.data_dir.mkdir()
    command("mount", "-t", "tmpfs", "-o", "size=128m,mode=700", "none", node.data_dir)
    command("cp", "-a", f"{aside}/.", node.data_dir)


def fill(node: Node) -> None:
    with suppress(OSError), open(node.data_dir / "filler", "wb", buffering=0) as filler:
        while True:
            filler.write(bytes(1 << 20))


def check() -> str:
    with rig(SMALL_JVM, options=("--ledgers", "3"), regions=1, rtt="0") as fleet:
        cluster = fleet.cluster
        cluster.kill(*cluster.ledgers)
        try:
            for node in cluster.ledgers:
                give_own_disk(node)
                fleet.launch(node)
            fleet.leader()
            cluster.create([campaign("c")])
            exchange = Exchange(cluster)
            for _ in range(100):
                exchange.bill(exchange.get_bid("c"))
            exchange.settle()
            acknowledged, leader = {bid.id for bid in exchange.wins()}, fleet.leader()
            time.sleep(3)
            for node in [] if CONTROL else fleet.others(leader):
                fill(node)
            cluster.kill(leader)
            time.sleep(3)

            def mended() -> bool:
                for node in cluster.ledgers:
                    if not node.process.is_running():
                        (node.data_dir / "filler").unlink(missing_ok=True)
                        fleet.launch(node)
                return all(map(fleet.is_ready, cluster.ledgers))

            if not eventually(mended, PATIENCE_S / 2, 0.5):
                for node in cluster.ledgers:
                    (node.data_dir / "filler").unlink(missing_ok=True)
            is_back = eventually(mended, PATIENCE_S / 2, 0.5)
            emptied = [node.name for node in cluster.ledgers if any(node.data_dir.glob("damaged/log-*"))]
            said = " ".join(cluster.client.call("GET", f"{node.url}/readyz").text for node in cluster.ledgers)
            require(
                is_back,
                f"{len(emptied)} of 3 nodes threw their logs away, and the ledger is down after {PATIENCE_S} s: {said}",
            )
            lost = acknowledged - set(eventually(lambda: fleet.win_ids(cluster.ledgers[0]), 20) or [])
            require(
                not lost, f"{len(emptied)} of 3 nodes threw their logs away, and {len(lost)} acknowledged wins are lost"
            )
            require(not emptied, f"the ledger is back, but {len(emptied)} of 3 nodes threw their logs away")
            return f"the ledger is back with all {len(acknowledged)} wins, and no node threw its log away"
        finally:
            for node in cluster.ledgers:
                node.signal(9)
                command("umount", "--lazy", node.data_dir, must_succeed=False)


if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
run(check)
