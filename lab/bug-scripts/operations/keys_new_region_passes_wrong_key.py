# Options: --repinned
"""The bidder of a new region must not serve with another value of a signing key than the fleet has (M3, O23).

A region with a broker and a bidder is added. The key's file is missing where `config keygen` is run for that, which
must not make another. The operator then writes one by hand. The new bidder may stop, stay unready or answer 503,
but a 403 loses the win. With --repinned, the fingerprints are made again from it. With --control, the file stays.
"""

import sys
from collections import Counter

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=3)
        fleet.create(campaign("shoes"))
        first = fleet.bidders[0]
        bids = fleet.bids("shoes", 20)

        if not CONTROL:
            (fleet.dir / "secrets/signing-1").unlink()
        broker, added = fleet.add("broker", "west-broker-1"), fleet.add("bidder", "west-bidder-1")
        fleet.settings["regions"].append({"name": "west", "notice_url": added.bid_address})
        fleet.settings["brokers"].append(fleet.entry(broker) | {"region": "west"})
        fleet.save()
        key = fleet.dir / "secrets/signing-1"
        fleet.cli("config", "keygen", fleet.file, must_succeed=CONTROL)
        require(key.exists() == CONTROL, "config keygen made another value for a key in use")
        if not CONTROL:
            key.write_text("a new value of more than thirty-two characters\n")
        if "--repinned" in sys.argv:
            (fleet.dir / "signing.fingerprints").unlink()
            fleet.cli("config", "keygen", fleet.file)
        fleet.start(broker)
        fleet.launch(added)
        eventually(lambda: not added.is_running() or fleet.is_ready(added), 45)
        if not eventually(lambda: not added.is_running(), 5) and fleet.is_ready(added):
            old_at_new = Counter(fleet.notify(bid.notice(), added) for bid in bids)
            new_at_old = Counter(fleet.notify(bid.notice(), first) for bid in fleet.bids("shoes", 20, added))
            figures = (
                f"both bidders are ready; east's wins got {dict(old_at_new)} in the west, "
                f"and west's got {dict(new_at_old)} in the east"
            )
            require(403 not in old_at_new + new_at_old, figures)
            return figures
        require(not CONTROL, f"the added bidder does not serve: {fleet.log(added)[-300:]}")
        require("another value" in fleet.log(added), f"it failed for another reason: {fleet.log(added)[-300:]}")
        return "the bidder with the other value does not serve"


run(check)
