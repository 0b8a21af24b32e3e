#!/usr/bin/env python3
"""Notice URLs of open bids must outlast an upgrade on an unchanged fleet file (O11, O18).

The fleet file numbers its signing key 010, as after 009. A fleet on b6e10370 makes 20 bids, the new `config check`
passes, the nodes are switched, and the bids win. With --control the id is written 10.
"""

from lib.check import require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, THIS_RELEASE, fleet_folder, old_release

WINS = 20


def check() -> str:
    with fleet_folder() as fleet:
        signing = {"sign_with": "ID", "keys": [{"id": "ID", "file": "secrets/signing"}]}
        fleet.lay_out(ledgers=1, release=old_release(fleet.dir, "b6e10370"))
        fleet.settings["signing"] = signing
        fleet.save()
        fleet.file.write_text(fleet.file.read_text().replace('"ID"', "10" if CONTROL else "010"))
        fleet.cli("config", "keygen", fleet.file)
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.nodes)
        fleet.create(campaign("shoes"))
        bids = fleet.bids("shoes", WINS)

        if fleet.cli("config", "check", fleet.file, release=THIS_RELEASE, must_succeed=False).returncode != 0:
            require(not CONTROL, "config check refuses a plain id")
            return "config check refuses the id"
        for node in fleet.nodes:
            fleet.stop(node)
            node.release = THIS_RELEASE
            fleet.start(node)
        answers = fleet.bill(bids)
        figures = f"the open bids' wins got {dict(answers)}, and {len(fleet.wins())} of {WINS} are on record"
        require(answers == {204: WINS}, figures)
        return figures


run(check)
