"""L3, L5: a returning majority has a leader in 4 s and bids in 5, though a candidate went through terms without it.

Three followers freeze, and the leader is stopped and hands over to the fourth. Two wake after 14 s.
With --control the leader stops first, and so the election is over before they freeze.
"""

import signal
import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, Fleet, Node, fleet_folder

ROUNDS = 12
OUTAGE_S = 14
LIMIT_S = 4


def view(fleet: Fleet, node: Node) -> dict:
    call = fleet.admin("GET", "/v1/ledger/members", at=node)
    return call.json()["shards"][0] if call.status == 200 else {}


def outage(fleet: Fleet) -> tuple[float, float]:
    """The seconds from the majority's return to a leader, and to a bid."""
    fleet.bids("shoes", 1)
    name = eventually(lambda: view(fleet, fleet.ledgers[0]).get("leader"), 30, 0.1)
    old = next(node for node in fleet.ledgers if node.name == name)
    heir, *frozen = [node for node in fleet.ledgers if node is not old]
    if CONTROL:
        fleet.stop(old)
    before = view(fleet, heir)["term"]
    for node in frozen:
        node.signal(signal.SIGSTOP)
    old.signal(signal.SIGTERM)
    time.sleep(OUTAGE_S)
    terms = view(fleet, heir)["term"] - before
    for node in frozen[:2]:
        node.signal(signal.SIGCONT)
    began = time.monotonic()
    eventually(lambda: view(fleet, heir).get("leader") not in (None, old.name), 30, 0.05)
    led = time.monotonic() - began
    fleet.bids("shoes", 1)
    bid = time.monotonic() - began
    print(f"{terms} terms in the outage, a leader after {led:.1f} s, a bid after {bid:.1f} s", flush=True)
    frozen[2].signal(signal.SIGCONT)
    old.process.wait(40)
    fleet.start(old)
    time.sleep(2)
    return led, bid


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found()
        fleet.create(campaign("shoes"))
        led, bid = map(max, zip(*[outage(fleet) for _ in range(ROUNDS)]))
        seen = f"at worst a leader after {led:.1f} s and a bid after {bid:.1f} s"
        require(led <= LIMIT_S and bid <= 5, seen)
        return seen


run(check)
