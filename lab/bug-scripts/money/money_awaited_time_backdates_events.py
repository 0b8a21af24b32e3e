"""A click or conversion counts on the day on which it arrives, and is timed to about a second (C17, C18).

The machines lose power at 23:00 and boot at 02:00, so the ledger waits for `ledger confirm-time`. A click and a
conversion of $20 come meanwhile. With --control they come after the confirmation. It needs libfaketime.
"""

import subprocess
import time
import uuid
from contextlib import ExitStack
from datetime import UTC, datetime

from lib.check import eventually, require, run
from lib.money import call, faketime, gauge
from lib.small_cluster import SMALL_JVM, by_hand
from lib.money_common import CONTROL, fleet, midnight_in, rows, served, tagged

OUTAGE_S = 3 * 3600


def check() -> str:
    with midnight_in(3600) as (_, shift), fleet("--ledgers", "1") as cluster, ExitStack() as booted:
        (bidder,), (ledger,) = cluster.bidders, cluster.ledgers
        cluster.create([tagged("shop", time_zone="UTC")])
        click_url, click_id = served(cluster, "shop")
        nodes = [node for node in cluster.nodes if node.role in ("ledger", "broker", "bidder")]
        cluster.kill(*nodes)
        (boot_id := cluster.scratch / "boot_id").write_text(str(uuid.uuid4()))
        shift += OUTAGE_S
        boot = faketime(f"+{shift}") | {"TAMBERLANE_JAVA_OPTS": f"{SMALL_JVM} -Dtamberlane.boot-id-file={boot_id}"}
        for node in nodes:
            booted.enter_context(by_hand(cluster, node, subprocess.DEVNULL, env=boot))
        waits = eventually(lambda: gauge(cluster, ledger, "tamberlane_ledger_awaits_time"), 60)
        require(waits, "set-up: the ledger does not wait for the time")

        def convert(seconds: float) -> bool:
            return eventually(lambda: call(cluster, bidder, f"/conversion/{click_id}?value=20").status == 204, seconds)

        first_sent = time.time() + shift
        if not CONTROL and convert(25):  # A 503 until the time is known is a right answer too.
            call(cluster, bidder, click_url)
            time.sleep(1)
        cluster.cli("ledger", "confirm-time")
        time.sleep(3)
        require(convert(30), "set-up: the conversion was never acknowledged")
        call(cluster, bidder, click_url)
        require(eventually(lambda: len(rows(cluster, "/v1/events")) == 2, 5), "set-up: the two events were not counted")

        today = datetime.fromtimestamp(first_sent, UTC).date().isoformat()
        events = rows(cluster, "/v1/events")
        early = max(first_sent - datetime.fromisoformat(event["time"]).timestamp() for event in events)
        days = {
            line["day"]: line["conversion_value"] for line in rows(cluster, "/v1/spend?from=2020-01-01&to=2099-01-01")
        }
        figure = (
            f"a click and a conversion that were sent on {today} count on {[event['day'] for event in events]}, and are"
            f" dated up to {max(0, early):.0f} s before they were sent; conversion_value by day is {days}"
        )
        require(all(event["day"] == today for event in events) and early < 3, figure)
        return figure


run(check)
