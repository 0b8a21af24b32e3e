"""F8, M60: a report by time zone whose wins may have expired gets 410, and never a short total.

Some wins pass `win_retention: 1h`, so the report gets 410. The operator raises the retention, and finance asks again.
With --control the retention stays. The ledger's clocks run fast, so that two hours take minutes. Needs libfaketime.
"""

import json
import time
from datetime import UTC, datetime
from decimal import Decimal

from lib.check import eventually, require, run
from lib.cluster import Cluster, local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL, environment, faketime, set_fleet
from lib.orders import ONE_LEDGER, bids_of, bill

SPEED = 30
SNAPSHOTS = {"TAMBERLANE_JAVA_OPTS": "-Dtamberlane.snapshot-every-bytes=50000"}


def restart_ledger(cluster: Cluster, settings: dict[str, str]) -> None:
    cluster.kill(cluster.ledgers[0])
    with environment(settings | SNAPSHOTS):
        cluster.start(cluster.ledgers[0])


def boot_ledger(cluster: Cluster, ahead_s: int) -> None:
    """Its monotonic clock falls back to the real one, as at a boot, so it waits for `ledger confirm-time`."""
    cluster.kill(cluster.ledgers[0])
    with environment(faketime(f"+{ahead_s}") | SNAPSHOTS):
        cluster.cli("cluster", "start", cluster.ledgers[0].name)
    cluster.read_nodes()
    confirmed = eventually(lambda: cluster.cli("ledger", "confirm-time", must_succeed=False).returncode == 0, 90, 2)
    require(confirmed, "setup: the time was not confirmed")


def check() -> str:
    with local_cluster(regions=1, rtt="0", window_s=10, options=[*ONE_LEDGER, "--horizon", "150m"]) as cluster:
        set_fleet(cluster, win_retention="1h")
        path = f"/v1/spend?time_zone=UTC&group_by=exchange&from={datetime.now(UTC).date()}"
        cluster.create([campaign("sale", "1000", "1000.00")])
        bids = bids_of(cluster, "sale", 21, 20)
        bill(cluster, bids[:20])
        began = time.time()
        restart_ledger(cluster, faketime(f"+0 x{SPEED}", monotonic_too=True))
        # A file of the win log is deleted once the next one is older than the retention.
        time.sleep(66 * 60 / SPEED)
        bill(cluster, bids[20:])
        files = cluster.ledgers[0].data_dir
        require(eventually(lambda: any(files.rglob("kept-from-*")), 100 * 60 / SPEED, 1), "setup: no wins have expired")
        boot_ledger(cluster, int((time.time() - began) * SPEED))
        before = eventually(lambda: (status := cluster.admin("GET", path).status) != 503 and status, 30)
        if not CONTROL:
            set_fleet(cluster, win_retention="35d")
        time.sleep(8)
        after = cluster.admin("GET", path)
        if after.status == 410:
            return f"the report got {before}, and then 410"
        require(after.status == 200, f"setup: {after}")
        cost = sum(Decimal(json.loads(line)["cost"]) for line in after.body.splitlines())
        figure = (
            f"the report got {before}; with a longer retention it gets 200 and a cost of ${cost}, where $21 was billed"
        )
        require(cost == 21, figure)
        return figure


run(check)
