"""A bidder must not sign with a value that the rest of the fleet lacks, though its own files agree with it.

`config keygen` is run in two places for one rotation, and one bidder gets its files before the ledger gets the others.
With --control, it is run once.
"""

import shutil
from collections import Counter

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1, bidders=2)
        right, wrong = fleet.bidders
        apart = fleet.dir / "apart"

        def copy_files() -> None:
            shutil.copytree(fleet.dir / "secrets", apart / "secrets", dirs_exist_ok=True)
            shutil.copy(fleet.dir / "signing.fingerprints", apart)
            shutil.copy(fleet.file, apart)

        copy_files()
        wrong.config = apart / fleet.file.name
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.nodes)
        fleet.create(campaign("shoes"))

        fleet.settings["signing"]["keys"].append({"id": 2, "file": "secrets/signing-2"})
        fleet.settings["signing"]["sign_with"] = 2
        for fleet.file in [fleet.file] if CONTROL else [wrong.config, fleet.file]:
            fleet.save()
            fleet.cli("config", "keygen", fleet.file)
            if CONTROL:
                copy_files()
            require(eventually(lambda: "Reloaded" in fleet.log(wrong), 30), "the bidder did not reload")
        signs = 'tamberlane_bidder_signing_key{id="2"}'
        require(eventually(lambda: fleet.metric(right, signs) == 1, 30), "the new key never signed")

        answers = Counter(fleet.notify(bid.notice(), right) for bid in fleet.bids("shoes", 20, wrong))
        figures = f"one bidder's wins got {dict(answers)} at the other"
        require(403 not in answers and eventually(lambda: fleet.spend("shoes")["wins"] == 20, 30), figures)
        return figures


run(check)
