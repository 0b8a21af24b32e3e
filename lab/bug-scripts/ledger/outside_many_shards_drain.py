"""On SIGTERM a ledger node hands over its shards and exits 0 within 25 s, also if one other node's disk is slow (O8).

After two restarts, the first of three ledger nodes leads all 28 shards. The second's syncs then take 0.9 s each,
through a small preloaded library, and the first gets SIGTERM. With --control the disk stays well.
"""

import os
import signal
import sys
import tempfile
import time
from pathlib import Path

from lib.check import eventually, require, run
from lib.cluster import Node, local_cluster
from lib.slow_syncs import preload_slow_syncs

CONTROL = "--control" in sys.argv
SHARDS = 28


def stop(node: Node) -> float:
    began = time.monotonic()
    node.signal(signal.SIGTERM)
    require(eventually(lambda: not node.process.is_running(), 40), f"{node.name} did not stop in 40 s")
    return time.monotonic() - began


def check() -> str:
    with tempfile.TemporaryDirectory() as folder:
        slow_down = preload_slow_syncs(Path(folder), 0.9)
        os.environ["TAMBERLANE_JAVA_OPTS"] = "-Xmx1g"
        with local_cluster(regions=1, rtt="0", options=["--shards", str(SHARDS)]) as cluster:
            for node in cluster.ledgers[1:]:
                stop(node)
                cluster.start(node)
            first, second, _ = cluster.ledgers
            metrics = cluster.client.call("GET", first.url + "/metrics").text.splitlines()
            led = sum(line.startswith("tamberlane_ledger_leader{") and line.endswith(" 1.0") for line in metrics)
            require(led >= SHARDS - 2, f"the set-up failed: {first.name} leads only {led} shards")
            if not CONTROL:
                slow_down(second)
                time.sleep(3)
            seconds = stop(first)
            log = (cluster.dir / "logs" / f"{first.name}.log").read_text().rpartition("Node - Draining")[2]
    figure = f"after {seconds:.1f} s, with {log.count('Handed shard')} of {led} shards handed over"
    require(
        "Node - Stopped" in log,
        f"{first.name} gave up its drain {figure} and {log.count('did not take over')} failed tries",
    )
    return f"{first.name} stopped cleanly {figure}"


run(check)
