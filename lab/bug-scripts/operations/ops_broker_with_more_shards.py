"""A broker that starts with more shards than the ledger has must stop, and log both numbers.

The ledger has two shards, and the broker's fleet file says three. With --control, it says one.
"""

import json

from lib.check import eventually, require, run
from lib.fleet import CONTROL, fleet_folder

WAIT_S = 45


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=3, shards=2)
        (broker,), shards = fleet.brokers, 1 if CONTROL else 3
        fleet.stop(broker)
        broker.config = fleet.dir / "other.yaml"
        broker.config.write_text(json.dumps(fleet.settings | {"shards": shards}))
        before = len(fleet.log(broker))
        fleet.launch(broker)
        eventually(lambda: not broker.is_running(), WAIT_S)

        lines = fleet.log(broker)[before:].splitlines()
        told = any("shards" in line and "2" in line[25:] and str(shards) in line[25:] for line in lines)
        drops = sum("is down" in line for line in lines)
        require(
            told and not broker.is_running(),
            (
                f"after {WAIT_S} s the broker runs: {broker.is_running()}; its log names both numbers: {told}; "
                f"its links to the ledger broke {drops} times"
            ),
        )
        return f"the broker exited {broker.process.returncode}, and its log names both numbers"


run(check)
