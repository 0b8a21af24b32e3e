"""F8, F10, F13: a range whose wins may have expired is refused, and never gives a short total.

Twenty charged wins pass `win_retention: 1h`, and finance reconciles a correct bill for their dates. With --control the
retention stays at 35 days. The ledger's clocks run fast, so that two hours take minutes. Needs libfaketime.
"""

import time
from datetime import UTC, datetime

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


def check() -> str:
    with local_cluster(regions=1, rtt="0", window_s=10, options=[*ONE_LEDGER, "--horizon", "150m"]) as cluster:
        set_fleet(cluster, win_retention="35d" if CONTROL else "1h")
        day = str(datetime.now(UTC).date())
        cluster.create([campaign("sale", "1000", "1000.00")])
        bids = bids_of(cluster, "sale", 21, 20)
        bill(cluster, bids[:20])
        began = time.time()
        restart_ledger(cluster, faketime(f"+0 x{SPEED}", monotonic_too=True))
        # A file of the win log is deleted once the next one is older than the retention.
        time.sleep(66 * 60 / SPEED)
        bill(cluster, bids[20:])
        files = cluster.ledgers[0].data_dir
        expired = CONTROL or eventually(lambda: any(files.rglob("kept-from-*")), 100 * 60 / SPEED, 1)
        require(expired, "set-up: no wins have expired")
        cluster.kill(cluster.ledgers[0])
        with environment(faketime(f"+{int((time.time() - began) * SPEED)}") | SNAPSHOTS):
            cluster.cli("cluster", "start", cluster.ledgers[0].name)
        cluster.read_nodes()
        confirms = lambda: cluster.cli("ledger", "confirm-time", must_succeed=False).returncode == 0
        require(eventually(confirms, 90, 2), "set-up: the time was not confirmed")
        charged = cluster.api("GET", f"/v1/campaigns/sale/spend?day={cluster.wins('sale')[-1]['day']}").json()[
            "charged"
        ]
        file = cluster.scratch / "bill.csv"
        file.write_text("bid_id,cost\n" + "".join(f"{bid['id']},1\n" for bid in bids))
        result = cluster.cli("spend", "reconcile", file, "--exchange", "default", "--from", day, must_succeed=False)
        denied = result.stdout.count("not_logged")
        figure = f"{denied} wins are called not_logged, where ${charged} was charged for all 21: {result.stderr}"
        require(denied == 0, figure)
        return figure


run(check)
