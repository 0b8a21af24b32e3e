"""M29, L18: a day starts on time at a bidder whose clock is right, and a win belongs to the day of its bid.

Before a midnight, three ledger nodes lose each other's link ports. Their Raft ports work, and the broker reaches them
all. A ledger that stops bidding passes. With --control nothing is cut.
"""

import time
from datetime import UTC, datetime

from lib.ledger import CONTROL, Ledger, Relay
from lib.check import in_parallel, require, run
from lib.fixtures import campaign
from lib.money import environment, shift_to_midnight_in, sleep_until
from lib.clocks import shifted_clock
from lib.fleet import Fleet, fleet_folder

MIDNIGHT_IN_S = 65
DAY_S = 86_400


def route_link_ports(fleet: Fleet) -> Relay:
    """Only the ledger nodes' calls to each other's link ports pass through the relay."""
    relay = Relay()
    fleet.settings["regions"][0]["node_routes"] = {
        source.name: {
            f"127.0.0.1:{target.ports['link_port']}": f"127.0.0.1:{relay.port(source, target, 'link_port')}"
            for target in fleet.ledgers
            if target is not source
        }
        for source in fleet.ledgers
    }
    fleet.save()
    return relay


def check() -> str:
    shift = shift_to_midnight_in(MIDNIGHT_IN_S)
    midnight = time.time() + -(time.time() + shift) % DAY_S
    today = datetime.fromtimestamp(midnight + shift + 1, UTC).date().isoformat()
    with environment(shifted_clock(shift)), fleet_folder() as fleet:
        fleet.lay_out(ledgers=3)
        relay = route_link_ports(fleet)
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        fleet.create(campaign("ample", time_zone="UTC"), campaign("spent", "0.01", time_zone="UTC"))
        require(fleet.bill(fleet.bids("spent", 5)) == {204: 5}, "set-up: the first day's wins were not acknowledged")
        require(time.time() < midnight - 16, "set-up: the fleet took too long to start")
        sleep_until(midnight - 16)
        if not CONTROL:
            relay.cut(fleet.ledgers, fleet.ledgers)
        sleep_until(midnight + 15)
        bids = [bid for name in ("ample", "spent") for _ in range(20) for bid in fleet.ask(name)]
        fleet.bill(bids, seconds=5)
        ready = sum(map(fleet.is_ready, fleet.ledgers))
        print(Ledger(fleet, "").view(fleet.ledgers[0]))
        relay.heal()
        time.sleep(3)
        ids = {bid.id for bid in bids}
        misdated = [win for win in fleet.wins() if win["bid_id"] in ids and win["day"] != today]
        print(*misdated[:1])
        figure = (
            f"{len(misdated)} of {len(bids)} bids from 15 s after midnight were charged to the day before, "
            f"a campaign that had spent that day made {sum(bid.campaign == 'spent' for bid in bids)} bids, "
            f"and {ready} of 3 ledger nodes were ready"
        )
        require(not misdated, figure)
        return figure


run(check)
