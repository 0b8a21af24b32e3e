"""`ledger confirm-time --back` must refuse a restored ledger's slow clocks (docs/ledger.md: Wrong clocks).

Three nodes are restored with clocks that are a day slow. The command runs on a machine whose clock is right, once the
first node answers, while the others are still starting. In the control it runs once the ledger waits for its time.
Needs libfaketime.
"""

from datetime import UTC, datetime

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.money import environment
from lib.clocks import shifted_clock
from lib.fleet import CONTROL, fleet_folder

MEMBERS = "/v1/ledger/members"


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=3)
        first, *others = fleet.ledgers
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.ledgers)
        fleet.create(campaign("shoes"))
        backup = fleet.backup()
        fleet.stop_all()
        for node in fleet.ledgers:
            fleet.wipe(node)
        with environment(shifted_clock(-86_400)):
            in_parallel(lambda node: fleet.prepare(node, "restore", backup), fleet.ledgers)
        for node in fleet.ledgers:
            node.env = shifted_clock(-86_400)
        fleet.launch(first)

        def shard() -> dict:
            call = fleet.admin("GET", MEMBERS, at=first)
            return call.json()["shards"][0] if call.status == 200 else {}

        require(eventually(shard, 90), "set-up: the first node did not answer")
        for node in others:
            fleet.launch(node)
        if CONTROL:
            require(eventually(lambda: "confirm-time" in shard()["state"], 90), "set-up: the ledger did not wait")
        print(shard())
        result = fleet.operate("ledger", "confirm-time", "--back", at=first, must_succeed=False)
        print(result.stdout, result.stderr, shard())
        hours = (datetime.now(UTC) - datetime.fromisoformat(shard()["time"])).total_seconds() / 3600
        seen = f"the command exited {result.returncode}, and the ledger's time is {hours:.0f} hours behind"
        require(hours < 1, seen)
        return seen


run(check)
