"""While a backup is downloaded slowly, a pause of an advertiser runs the ledger node out of heap.

With --full the node has the 2 GB of heap of docs/sizing.md, and the shard has just under its 1 GiB of campaigns.
By default both are a quarter of that, to save time.
The control takes no backup.
"""

import secrets
import threading
import time

from lib.check import eventually, require, run
from lib.fixtures import banner, campaign
from lib.stress import CONTROL, FULL, download, ended, keep_only_ledgers, one_region, require_alive, store_all

SCALE = 4 if FULL else 1
CAMPAIGNS = 10_000 * SCALE


def check() -> str:
    with one_region("--ledgers", "1", java=f"-Xmx{512 * SCALE}m") as cluster:
        keep_only_ledgers(cluster)
        (node,) = cluster.ledgers
        cluster.api("PUT", "/v1/advertisers/acme", {"status": "active"})
        row = lambda n: campaign(f"c{n}", creatives=[banner(markup=f"<div>{secrets.token_hex(13_000)}</div>")])
        stored = store_all(cluster, node, row, CAMPAIGNS, 100)
        require(set(stored) <= {200, 507}, f"set-up: the import got {stored}")
        time.sleep(10)  # so that no snapshot is being written
        require_alive(cluster, "set-up")
        if not CONTROL:
            backup = lambda: download(cluster, node, "/v1/ledger/backup", 2e6, 20)
            threading.Thread(target=backup, daemon=True).start()
            time.sleep(3)
        pause = cluster.admin("PATCH", "/v1/advertisers/acme", {"status": "paused"})
        eventually(lambda: ended([node]), 8)
        figure = (
            f"the pause {'with no backup' if CONTROL else 'during a backup at 2 MB/s'} "
            f"got {pause.status or 'no answer'}"
        )
        require_alive(cluster, figure)
        require(pause.status == 200, figure)
        return f"{figure}, and the node lives"


run(check)
