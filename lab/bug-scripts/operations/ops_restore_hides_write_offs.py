# Seconds allowed: 1500
"""`MoneyWrittenOff` fires on over $1 in 15 minutes, after a restore too (O27).

A real Prometheus has the shipped rules. After a backup, $9 is written off. The ledger is restored, which takes the
counter back to zero, and a quarter of an hour later $4.50 is written off. With --control the fleet is only restarted.
It takes 18 minutes, and needs prometheus.
"""

import json
import subprocess
import time

from lib.check import child, eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, THIS_RELEASE, Fleet, fleet_folder

COUNTER = "tamberlane_ledger_written_off_dollars_total"


def write_off(fleet: Fleet, wins: int) -> None:
    """Each win is billed $0.90 above its bid."""
    require(fleet.bill(fleet.bids("shoes", wins, seconds=60), price="1000") == {204: wins}, "setup: a win was refused")


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="5s")
        address = f"127.0.0.1:{fleet.free_port()}"
        targets = [node.url.removeprefix("http://") for node in fleet.nodes]
        settings = {
            "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
            "rule_files": [str(THIS_RELEASE / "deploy/monitoring/alerts.yaml")],
            "scrape_configs": [{"job_name": "tamberlane", "static_configs": [{"targets": targets}]}],
        }
        (fleet.dir / "prometheus.yaml").write_text(json.dumps(settings))

        def alerts() -> set[str]:
            found = fleet.client.call("GET", f"http://{address}/api/v1/alerts").json()["data"]["alerts"]
            return {each["labels"]["alertname"] for each in found if each["state"] == "firing"}

        options = ["--config.file=prometheus.yaml", f"--web.listen-address={address}", "--storage.tsdb.path=series"]
        with child("prometheus", *options, cwd=fleet.dir, stderr=subprocess.DEVNULL):
            fleet.create(campaign("shoes", cpm="100"))
            backup = fleet.backup()
            write_off(fleet, 10)
            time.sleep(20)
            if CONTROL:
                fleet.stop_all()
                fleet.start(*fleet.nodes)
            else:
                fleet.restore(backup)
                fleet.operate("bidding", "start")
            time.sleep(15 * 60)
            require(eventually(lambda: "MoneyWrittenOff" not in alerts(), 60), "setup: the alert is firing already")
            before = fleet.metric(fleet.ledgers[0], COUNTER)
            write_off(fleet, 5)
            rise = fleet.metric(fleet.ledgers[0], COUNTER) - before
            require(rise > 1, f"setup: only ${rise:.2f} was written off")
            fired = eventually(lambda: "MoneyWrittenOff" in alerts(), 40)
            require(fired, f"${rise:.2f} was written off, and MoneyWrittenOff did not fire; firing: {sorted(alerts())}")
            return f"${rise:.2f} was written off, and MoneyWrittenOff fired"


run(check)
