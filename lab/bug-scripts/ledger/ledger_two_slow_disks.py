"""When the disks of a leader and of its first successor are both slow, one of the three healthy nodes comes to lead.

The syncs of the first two of five ledger nodes take 0.15 s each, through a small preloaded library. With --control
only the leader's do.
"""

import os
import signal
import sys
import tempfile
import time
from pathlib import Path

from lib.check import eventually, require, run
from lib.cluster import Cluster, local_cluster
from lib.slow_syncs import preload_slow_syncs

CONTROL = "--control" in sys.argv
WATCH_S = 30


def leader(cluster: Cluster) -> str | None:
    for node in cluster.ledgers:
        if 'tamberlane_ledger_leader{shard="0"} 1.0' in cluster.client.call("GET", node.url + "/metrics").text:
            return node.name
    return None


def check() -> str:
    with tempfile.TemporaryDirectory() as folder:
        slow_down = preload_slow_syncs(Path(folder), 0.15)
        os.environ["TAMBERLANE_JAVA_OPTS"] = "-Xmx1g"
        with local_cluster(regions=1, rtt="0", options=["--ledgers", "5"]) as cluster:
            first = cluster.ledgers[0].name
            for node in cluster.ledgers[1:]:
                if node.name == leader(cluster):
                    node.signal(signal.SIGTERM)
                    require(eventually(lambda: not node.process.is_running(), 40), f"{node.name} did not stop")
                    cluster.start(node)
            require(leader(cluster) == first, f"the set-up failed: {first} does not lead")
            slow = cluster.ledgers[: 1 if CONTROL else 2]
            for node in slow:
                slow_down(node)
            leaders, began = [first], time.monotonic()
            while time.monotonic() - began < WATCH_S:
                if (name := leader(cluster)) not in (None, leaders[-1]):
                    leaders.append(name)
                time.sleep(0.2)
    story = f"in {WATCH_S} s the leaders were {', '.join(leaders)}"
    require(leaders[-1] not in {node.name for node in slow}, f"a slow disk still leads: {story}")
    return story


run(check)
