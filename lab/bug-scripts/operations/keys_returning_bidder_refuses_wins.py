"""A bidder that lacks a pinned signing key must answer that key's wins with 503, also just after a start (O22, M4).

The bidder is down during a rotation, and comes back with its old fleet file. Wins are sent to it throughout its start.
In the control it gets the new file first.
"""

import shutil
import time
from collections import Counter

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, bidders=2)
        staying, returning = fleet.bidders
        fleet.create(campaign("shoes"))
        fleet.bids("shoes", 1, returning)
        fleet.stop(returning)
        if not CONTROL:
            returning.config = shutil.copy(fleet.file, fleet.dir / "old-fleet.yaml")

        fleet.settings["signing"]["keys"].append({"id": 2, "file": "secrets/signing-2"})
        fleet.save()
        fleet.cli("config", "keygen", fleet.file)
        gauge = 'tamberlane_bidder_signing_key{id="2"}'
        shown = eventually(lambda: gauge in fleet.client.call("GET", staying.url + "/metrics").text, 30)
        require(shown, "set-up: the new key was not pinned")
        fleet.settings["signing"]["sign_with"] = 2
        fleet.save()
        require(eventually(lambda: fleet.metric(staying, gauge) == 1, 30), "set-up: the new key does not sign")
        notice = fleet.bids("shoes", 1, staying)[0].notice()

        # The gap lasts until the first reply, which is about 0.2 s with a broker up.
        fleet.stop(*fleet.brokers)
        fleet.launch(returning)
        ready = eventually(lambda: fleet.client.call("GET", returning.url + "/readyz/notices").status == 200, 60)
        require(ready, "set-up: the bidder takes no notices")
        answers = Counter([fleet.notify(notice, returning)])
        fleet.start(*fleet.brokers)
        time.sleep(3)
        answers[fleet.notify(notice, returning)] += 1
        seen = f"a true win got {dict(answers)} from a bidder that is ready for notices"
        require(403 not in answers, seen)
        return seen


run(check)
