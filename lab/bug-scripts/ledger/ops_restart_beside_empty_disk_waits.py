# Expected to fail: all three nodes run, two on sound disks
"""After a crash of all nodes and the loss of one disk, starting them must bring the ledger back (R39, L1, L9).

Three ledger nodes are killed, and one loses its disk. All three are started, as the manual's table says for either
fault. With --control no disk is lost.
"""

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

WINS = 20
PATIENCE_S = 45


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=3)
        fleet.create(campaign("shoes"))
        require(fleet.bill(fleet.bids("shoes", WINS)) == {204: WINS}, "set-up: the wins were not acknowledged")
        fleet.kill(*fleet.ledgers)
        if not CONTROL:
            fleet.wipe(fleet.ledgers[-1])
        for node in fleet.ledgers:
            fleet.launch(node)
        for node in fleet.ledgers:
            started = eventually(lambda: fleet.client.call("GET", node.url + "/healthz").status == 200, 90)
            require(started, f"set-up: {node.name} did not start")
        is_up = eventually(lambda: all(map(fleet.is_ready, fleet.ledgers)), PATIENCE_S)
        states = [fleet.client.call("GET", node.url + "/readyz").text.strip() for node in fleet.ledgers]
        require(is_up, f"all three nodes run, two on sound disks, and after {PATIENCE_S} s they say {states}")
        found = len(fleet.wins())
        require(found == WINS, f"the ledger is ready, with {found} of {WINS} acknowledged wins")
        return f"the ledger is ready, with all {WINS} acknowledged wins"


run(check)
