"""A boot of ten minutes between `ledger init` and the first start is an outage that needs no operator (L26, L29).

It is a race, so ledgers are founded for up to four minutes. With --control nothing boots. Needs libfaketime.
"""

import time
from datetime import datetime

from lib.check import eventually, in_parallel, require, run
from lib.clocks import shifted_clock
from lib.fleet import CONTROL, SMALL_JVM, Fleet, fleet_folder
from lib.users import new_id

OUTAGE_S = 0 if CONTROL else 600


def greatest_lag_s(fleet: Fleet) -> float:
    times = [datetime.fromisoformat(shard["time"]).timestamp() for shard in fleet.members()["shards"]]
    return time.time() + OUTAGE_S - min(times)


def found_after_boot(fleet: Fleet) -> None:
    fleet.lay_out(ledgers=3, shards=4)
    in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
    for node in [] if CONTROL else fleet.ledgers:
        boot_id = fleet.dir / f"{node.name}.boot_id"
        boot_id.write_text(new_id())
        options = f"{SMALL_JVM} -Dtamberlane.boot-id-file={boot_id}"
        node.env = shifted_clock(OUTAGE_S) | {"TAMBERLANE_JAVA_OPTS": options}
    for node in fleet.nodes:
        fleet.launch(node)
    for node in fleet.ledgers:
        answers = eventually(lambda: fleet.client.call("GET", node.url + "/healthz").status, 90)
        require(answers, f"set-up: {node.name} did not start: {fleet.log(node)[-200:]}")
        has_time = eventually(lambda: all(shard.get("time") for shard in fleet.members(node)["shards"]), 60, 0.5)
        require(has_time, "set-up: the ledger was not founded")


def check() -> str:
    foundings, deadline = 0, time.monotonic() + 240
    while time.monotonic() < deadline:
        foundings += 1
        with fleet_folder() as fleet:
            found_after_boot(fleet)
            is_right = eventually(lambda: greatest_lag_s(fleet) < 10, 30, 0.5)
            waits = fleet.metric(fleet.ledgers[0], "tamberlane_ledger_awaits_time")
            state = "waits for an operator" if waits else "does not say so"
            require(
                is_right, f"in founding {foundings}, a shard stays {greatest_lag_s(fleet):.0f} s behind, and {state}"
            )
    return f"all of {foundings} foundings had the right time"


run(check)
