"""A member that refills an empty disk must not elect itself (B3, L1, L10, L11, L14).

A ledger of one node grows to three. The first node loses its disk, and is cut off from its peers for 8 s just after
it has begun to refill over a link of 0.5 MB a second. With --control the cut comes once it has refilled.
"""

import secrets
import time

from lib.ledger import CONTROL, ledger
from lib.check import eventually, require, run
from lib.fixtures import banner, campaign


def check() -> str:
    with ledger(1) as rig:
        fleet, relay = rig.fleet, rig.relay
        (first,) = fleet.ledgers
        bids = fleet.bids("sale", 160)
        rig.bill(bids[:40])
        large = lambda name: campaign(name, creatives=[banner(markup=f"<p>{secrets.token_urlsafe(15_000)}</p>")])
        for batch in range(20):
            fleet.create(*(large(f"c{batch}-{number}") for number in range(10)))
        added = []
        for _ in range(2):
            added.append(rig.new_node())
            rig.change("add", added[-1], at=first, must_succeed=True)
        rig.leader(fleet.ledgers)
        rig.bill(bids[40:80])

        fleet.kill(first)
        rig.leader(added)
        fleet.wipe(first)
        relay.rates.update({(node.name, "raft_port"): 500_000 for node in added})
        fleet.launch(first)
        has_wins = lambda: any(file.stat().st_size for file in fleet.data(first).glob("wins-0/*"))
        require(eventually(lambda: fleet.is_ready(first) if CONTROL else has_wins(), 60, 0.01), "set-up: no refill")
        relay.cut([first], added)
        relay.rates.clear()
        time.sleep(8)
        rig.say(rig.bill(bids[80:120], 10), "wins acknowledged during the cut")
        rig.show(*fleet.ledgers)
        relay.heal()
        time.sleep(5)
        rig.say(rig.bill(bids[120:], 20), "wins acknowledged with the network whole")
        eventually(lambda: rig.agreed_leader([node for node in fleet.ledgers if node.is_running()]), 20)
        rig.show(*fleet.ledgers)
        ready = [node for node in fleet.ledgers if fleet.is_ready(node)]
        leaders = sorted({rig.view(node).get("leader") for node in ready} - {None})
        missing = {node.name: rig.missing_wins(node) for node in ready}
        figures = f"leaders: {leaders}; of {len(rig.acknowledged)} acknowledged wins, the ready nodes lack {missing}"
        require(len(leaders) == 1 and 0 in missing.values() and not any(missing.values()), figures)
        return figures


run(check)
