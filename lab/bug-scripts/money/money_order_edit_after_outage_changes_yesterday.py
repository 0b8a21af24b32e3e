"""L33, G11, G4: an order's new daily budget applies from today on, and yesterday's stays as hard as it was.

Each of 12 orders spends its $1, and has one more bid that lapsed. The ledger's Raft ports are then cut from 14 s before
midnight until 6 s after. From 4 s after midnight, clients retry a raise of each order to $100. Then the lapsed bids'
wins come. With --control the outage ends before the raises start. Needs libfaketime.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from lib.ledger import CONTROL, Relay
from lib.check import in_parallel, require, run
from lib.fixtures import campaign
from lib.money import environment, shift_to_midnight_in, sleep_until
from lib.clocks import shifted_clock
from lib.fleet import Fleet, fleet_folder

NAMES = [f"c{number}" for number in range(12)]
MIDNIGHT_IN_S = 100
LINK_DELAY_S = 0.1  # widens the race between the edits and the clock reports


def route(fleet: Fleet) -> dict[str, Relay]:
    relays = {kind: Relay() for kind in ("link_port", "raft_port")}
    routes: dict[str, dict[str, str]] = {node.name: {} for node in fleet.ledgers}
    for source, target in itertools.permutations(fleet.ledgers, 2):
        for kind, relay in relays.items():
            routes[source.name][f"127.0.0.1:{target.ports[kind]}"] = f"127.0.0.1:{relay.port(source, target, kind)}"
    fleet.settings["regions"][0]["node_routes"] = routes
    fleet.save()
    return relays


def check() -> str:
    shift, midnight = shift_to_midnight_in(MIDNIGHT_IN_S), time.time() + MIDNIGHT_IN_S
    with environment(shifted_clock(shift)), fleet_folder() as fleet:
        fleet.lay_out(ledgers=3, win_window="5s")
        relays = route(fleet)
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        for name in NAMES:
            fleet.api("PUT", f"/v1/orders/{name}", {"advertiser": "acme", "daily_budget": "1"})
        fleet.create(*(campaign(name, "100", "1000.00", time_zone="UTC", order=name) for name in NAMES))
        lapsed, won = zip(*in_parallel(lambda name: fleet.bids(name, 2, seconds=50), NAMES))
        require(set(fleet.bill(won)) == {204}, "set-up: the wins were not acknowledged")
        yesterday = fleet.spend(NAMES[0])["day"]
        require(time.time() < midnight - 14, "set-up: too slow")

        def raise_budget(number: int) -> None:
            sleep_until(midnight + (16 if CONTROL else 4) + number * 0.04)
            fleet.api("PATCH", f"/v1/orders/{NAMES[number]}", {"daily_budget": "100"}, at=fleet.ledgers[number % 3])

        sleep_until(midnight - 14)
        relays["link_port"].delay = LINK_DELAY_S
        relays["raft_port"].cut(fleet.ledgers, fleet.ledgers)
        with ThreadPoolExecutor(len(NAMES)) as clients:
            raises = clients.map(raise_budget, range(len(NAMES)))
            sleep_until(midnight + 6)
            relays["raft_port"].heal()
            list(raises)
        require(set(fleet.bill(lapsed)) == {204}, "set-up: the late wins were not acknowledged")

        lines = [fleet.api("GET", f"/v1/orders/{name}/spend?day={yesterday}").json() for name in NAMES]
        changed = [line for line in lines if line["budget"] != "1.00"]
        most = max(Decimal(line["charged"]) for line in lines)
        figure = (
            f"{len(changed)} of {len(NAMES)} raises of orders sent after midnight changed yesterday's budget, "
            f"which was charged up to ${most} under $1"
        )
        require(not changed and most <= 1, figure)
        return figure


run(check)
