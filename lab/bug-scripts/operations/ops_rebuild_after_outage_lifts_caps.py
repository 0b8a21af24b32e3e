"""A store that is rebuilt must have its counts, also on a ledger that was once down for long, or restored.

The ledger is founded two days ago and stopped, and `ledger confirm-time` starts it today. With `--restore` its backup
of that day is restored instead. From then on every clock is right. Alice fills her cap, other wins fill the win log's
file, and the profiles node is restarted. The control founds the ledger today. Needs libfaketime.
"""

import json
import secrets
import sys
import time
from types import SimpleNamespace

from lib.check import require, run
from lib.client import JSON
from lib.exchange import bids_in
from lib.fixtures import campaign, request
from lib.money import environment
from lib.clocks import shifted_clock
from lib.operations import bids_of, user
from lib.fleet import CONTROL, Fleet, Node, fleet_folder
from lib.stress import bill_all

DAY = 86_400


def fill_a_file(fleet: Fleet) -> int:
    """An hour would do the same as these 64 MB."""
    wins, deadline = 0, time.monotonic() + 300
    while len(list(fleet.data(fleet.ledgers[0]).glob("wins-0/*.wins"))) < 2:
        bids = []
        for _ in range(40):
            imps = [{"id": secrets.token_urlsafe(187), "banner": {"w": 300, "h": 250}} for _ in range(100)]
            bids += ask_for_all(fleet, imps)
        wins += bill_all(SimpleNamespace(bid_url=fleet.bidders[0].bid_address), bids)["204"]
        require(time.monotonic() < deadline, f"set-up: {wins} wins did not fill a file")
    return wins


def ask_for_all(fleet: Fleet, imps: list[dict]) -> list:
    body = json.dumps(request("filler", id=secrets.token_urlsafe(187)) | {"imp": imps}).encode()
    return bids_in(fleet.client.call("POST", f"{fleet.bidders[0].bid_address}/bid/default?key={fleet.key}", body, JSON))


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1)
        ports = {"http_port": fleet.free_port(), "link_port": fleet.free_port()}
        profiles = Node("east-profiles-1", "profiles", ports, fleet.release)
        fleet.nodes.append(profiles)
        fleet.settings |= {"profiles": [fleet.entry(profiles)], "user_key_file": "secrets/user-key"}
        fleet.save()
        fleet.cli("config", "keygen", fleet.file)
        (ledger,) = fleet.ledgers
        with environment(shifted_clock(0 if CONTROL else -2 * DAY)):
            fleet.prepare(ledger, "init")
            fleet.start(ledger)
        if "--restore" in sys.argv:
            fleet.restore(fleet.backup())
            fleet.operate("bidding", "start")
        else:
            fleet.stop(ledger)
            fleet.start(ledger)
            fleet.operate("ledger", "confirm-time")
            fleet.start(*(node for node in fleet.nodes if node is not ledger))

        fleet.create(campaign("shoes", frequency_caps=[{"impressions": 2, "per": "24h"}]), campaign("filler"))
        require(fleet.bill(fleet.bids("shoes", 2, **user("alice"))) == {204: 2}, "set-up: her wins were not taken")
        wins = fill_a_file(fleet)
        fleet.bids("shoes", 5, **user("bob"))
        require(bids_of(fleet, "shoes", **user("alice")) == 0, "set-up: the cap did not hold before the restart")

        fleet.stop(profiles)
        fleet.start(profiles)
        fleet.stop(*fleet.bidders)  # users_store_restart_stops_bidder
        fleet.start(*fleet.bidders)
        fleet.bids("shoes", 5, **user("bob"))
        hers = bids_of(fleet, "shoes", **user("alice"))
        seen = f"after {wins} other wins and a restart of the store, a user with a full cap gets {hers} bids of 40"
        require(hers == 0, seen)
        return seen


run(check)
