"""A broker has one link to each ledger node after two of them have swapped their link ports.

A link is a pair of connections, for control and for bulk. With --control they move to new ports.
"""

import time

from lib.check import command, require, run
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=5)
        one, other = fleet.ledgers[:2]
        ports = [fleet.free_port() if CONTROL else node.ports["link_port"] for node in (other, one)]
        one.ports["link_port"], other.ports["link_port"] = ports
        fleet.settings["ledgers"] = [fleet.entry(node) for node in fleet.ledgers]
        fleet.save()
        time.sleep(3)
        fleet.stop(one, other)
        fleet.start(one)
        time.sleep(2)
        fleet.start(other)
        time.sleep(5)

        sockets = command("ss", "-Htnp", "state", "established").stdout.splitlines()
        far_ends = [line.split()[3] for line in sockets if f"pid={fleet.brokers[0].process.pid}," in line]
        counts = [sum(end.endswith(f":{node.ports['link_port']}") for end in far_ends) for node in fleet.ledgers]
        require(counts == [2] * 5, f"the broker's connections to the five nodes number {counts}")
        return "the broker has one link to each"


run(check)
