"""A win log file with an unreadable sector is repaired from a peer, and does not keep its node from starting.

Reads of 4 KB of a follower's win log fail with EIO until those bytes are written again, as on a real disk.
With --control the same 4 KB are overwritten with zeros instead.
"""

from lib.ledger_rig import CONTROL, Rig, rig
from lib.check import eventually, require, run
from lib.cluster import Node
from lib.exchange import Exchange
from lib.fixtures import campaign

SMALL_SNAPSHOTS = "-Dtamberlane.snapshot-every-bytes=300000"
SECTOR = 4096


def damage(cluster: Rig, node: Node) -> None:
    file = max(node.data_dir.glob("wins-0/*.wins"))
    require(file.stat().st_size > 2 * SECTOR, "the win log is too short")
    if CONTROL:
        with file.open("r+b") as bytes_:
            bytes_.seek(SECTOR)
            bytes_.write(bytes(SECTOR))
    else:
        cluster.break_disk(node, f"rw {file.name} sector:{SECTOR}")


def check() -> str:
    with rig(SMALL_SNAPSHOTS, disk_faults=True, regions=1, rtt="0") as cluster:
        cluster.cluster.create([campaign("c")])
        exchange = Exchange(cluster.cluster)
        for _ in range(400):
            exchange.bill(exchange.get_bid("c"))
        exchange.settle()
        node = cluster.others(cluster.leader())[0]
        for _ in range(2):
            snapshots = set(node.data_dir.glob("log/*/sm/snapshot*"))
            require(eventually(lambda: set(node.data_dir.glob("log/*/sm/snapshot*")) - snapshots, 90), "no snapshot")

        damage(cluster, node)
        reads = sum(len(cluster.win_ids(node) or []) == 400 for _ in range(3))
        damage(cluster, node)
        starts = 0
        for _ in range(3):
            if node.process.is_running():
                cluster.cluster.kill(node)
            node = cluster.launch(node)
            eventually(lambda: not node.process.is_running() or cluster.is_ready(node), 60)
            starts += cluster.is_ready(node)
        require(reads == starts == 3, f"{reads} of 3 downloads of the wins succeeded, and {starts} of 3 starts")
        return "all 3 downloads and all 3 starts succeeded"


run(check)
