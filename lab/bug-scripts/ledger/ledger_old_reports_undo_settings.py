"""M4, M28: the horizon that every ledger node has stays in force through an election.

The connections of the leader of three stall for about a second, which deposes it. The horizon is then raised from 10 s
to an hour. Later the new leader is killed while the link ports have a queue, the old one leads again, and wins come
that are under a minute old. With --control only the Raft ports stall, so no clock report reaches a deposed leader.
"""

import itertools
import time

from lib.ledger import CONTROL, Ledger, Relay
from lib.check import in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import Fleet, fleet_folder

ONE_WAY_S = 0.035
STALL_S = {"raft_port": 1.0, "link_port": 1.6}  # each connection retransmits in its own time
QUEUE_S = 0.3


def route(fleet: Fleet) -> dict[tuple[str, str, str], Relay]:
    """Gives each ledger node a relay to each port of the others."""
    relays = {}
    routes: dict[str, dict[str, str]] = {node.name: {} for node in fleet.ledgers}
    for source, target in itertools.permutations(fleet.ledgers, 2):
        for kind in STALL_S:
            relays[source.name, target.name, kind] = relay = Relay()
            relay.delay = ONE_WAY_S
            routes[source.name][f"127.0.0.1:{target.ports[kind]}"] = f"127.0.0.1:{relay.port(source, target, kind)}"
    fleet.settings["regions"][0]["node_routes"] = routes
    fleet.save()
    return relays


def stall(relays: dict[tuple[str, str, str], Relay]) -> None:
    time.sleep((0.9 - time.time()) % 1)  # replicas report on the second
    for (_, _, kind), relay in relays.items():
        relay.delay += 0 if CONTROL and kind == "link_port" else STALL_S[kind]
    time.sleep(0.9)
    for relay in relays.values():
        relay.delay = ONE_WAY_S
    time.sleep(3)


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=3, win_window="5s", horizon="10s")
        relays, made = route(fleet), Ledger(fleet, "")
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        fleet.create(campaign("sale"))
        first = made.leader(fleet.ledgers)
        time.sleep(11)  # a newer leader is not doubted
        stall({key: relay for key, relay in relays.items() if first.name in key})

        fleet.settings["horizon"] = "1h"
        fleet.settings["ledgers"].sort(key=lambda entry: entry["name"] != first.name)  # the next in line
        fleet.save()
        time.sleep(4)
        bids = fleet.bids("sale", 20)
        time.sleep(30)
        answers = fleet.bill(bids[:10])
        require(answers == {204: 10}, f"set-up: under the new horizon, late wins got {answers}")

        second = made.leader(fleet.ledgers)
        require(second is not first, "set-up: the cut did not change the leader")
        for (_, _, kind), relay in relays.items():
            relay.delay += QUEUE_S if kind == "link_port" else 0
        fleet.kill(second)
        third = made.leader([node for node in fleet.ledgers if node is not second])
        require(third is first, "set-up: the first leader was not elected again")
        time.sleep(3)
        refused = fleet.bill(bids[10:])[410]
        figure = f"after an election, {refused} of 10 wins that are under a minute old got 410 under a horizon of 1h"
        require(not refused, figure)
        return figure


run(check)
