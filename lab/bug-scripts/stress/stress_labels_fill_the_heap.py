"""Names and labels count against no limit of a shard, so imports fill the heap and never get 507.

Each campaign has a small ad, a name and 20 labels of 255 characters. The node has the 2 GB of heap of docs/sizing.md.
The control has no names or labels, and goes on until the shard refuses.
"""

from lib.check import run
from lib.fixtures import campaign
from lib.stress import CONTROL, keep_only_ledgers, one_region, require_alive, store_all

STEP, PER_FILE = 20_000, 2_500 if CONTROL else 250
LABELS = [f"{n:02} € " + "x" * 250 for n in range(20)]


def check() -> str:
    fields = {} if CONTROL else {"name": LABELS[0], "labels": LABELS}
    with one_region("--ledgers", "1") as cluster:
        keep_only_ledgers(cluster)
        (node,) = cluster.ledgers
        taken = 0
        for start in range(0, 500_000 + STEP, STEP):
            stored = store_all(cluster, node, lambda n: campaign(f"c{start + n}") | fields, STEP, PER_FILE)
            taken += stored[200] * PER_FILE
            print(taken, dict(stored), flush=True)
            if set(stored) != {200}:
                break
        figure = f"after {taken} campaigns, the last files got {dict(stored)}"
        require_alive(cluster, figure)
        return f"{figure}, and the node lives"


run(check)
