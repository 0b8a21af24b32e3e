"""M29, L18: a win belongs to the day of its bid.

Three ledger nodes lose each other's link ports. Then the leader is killed, and the others are frozen over a midnight.
A ledger that stops bidding passes. With --control no port is cut.
"""

import time
from datetime import UTC, datetime
from signal import SIGCONT, SIGSTOP

from lib.ledger import CONTROL, Ledger, Relay
from lib.check import in_parallel, require, run
from lib.exchange import Bid
from lib.fixtures import campaign
from lib.money import environment, shift_to_midnight_in, sleep_until
from lib.clocks import shifted_clock
from lib.fleet import fleet_folder

MIDNIGHT_IN_S = 65
DAY_S = 86_400
MOST_MISDATED_S = 1  # for the round trip that a first report takes


def check() -> str:
    shift = shift_to_midnight_in(MIDNIGHT_IN_S)
    midnight = time.time() + -(time.time() + shift) % DAY_S
    today = datetime.fromtimestamp(midnight + shift + 1, UTC).date().isoformat()
    with environment(shifted_clock(shift)), fleet_folder() as fleet:
        fleet.lay_out(ledgers=3)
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
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        fleet.create(campaign("sale", time_zone="UTC"))
        fleet.bids("sale", 1)
        require(time.time() < midnight - 19, "set-up: the fleet took too long to start")
        sleep_until(midnight - 18)
        leader = Ledger(fleet, "").leader(fleet.ledgers)
        followers = [node for node in fleet.ledgers if node is not leader]
        if not CONTROL:
            relay.cut(fleet.ledgers, fleet.ledgers)
        sleep_until(midnight - 12)
        for node in followers:
            node.signal(SIGSTOP)
        fleet.kill(leader)
        sleep_until(midnight + 8)
        for node in followers:
            node.signal(SIGCONT)
        bids: list[tuple[float, Bid]] = []
        while (since := time.time() - midnight) < 22:
            bids += [(since, bid) for bid in fleet.ask("sale")]
            time.sleep(0.1)
        relay.heal()
        fleet.bill([bid for _, bid in bids])
        days = {win["bid_id"]: win["day"] for win in fleet.wins()}
        misdated = [since for since, bid in bids if days[bid.id] != today]
        figure = f"{len(misdated)} of {len(bids)} bids from after midnight were charged to the day before"
        if misdated:
            figure += f", from {misdated[0]:.1f} s to {misdated[-1]:.1f} s after it"
            require(misdated[-1] - misdated[0] < MOST_MISDATED_S, figure)
        return figure


run(check)
