"""`ledger vouch` for the very disk that a node stopped with must not lose acknowledged wins (B3, L1, L13, L16).

Two nodes are down while wins are acknowledged. The other three then crash, and one of them comes back, with one bad
byte in its log. The operator starts the three that can run and vouches for them, as the runbook says. The node may
refuse that. With --control no byte is bad.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

WINS = 30
MARK = "before-the-wins"


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found()
        *gone, damaged = fleet.ledgers[:3]
        behind = fleet.ledgers[3:]
        fleet.create(campaign("shoes"))
        bids = fleet.bids("shoes", WINS)
        fleet.stop(*behind)
        fleet.create(campaign(MARK))
        require(fleet.bill(bids) == {204: WINS}, "the wins were not acknowledged")
        time.sleep(5)
        fleet.kill(*gone, damaged)

        (file,) = fleet.data(damaged).glob("log/*/current/log_inprogress_*")
        log = bytearray(file.read_bytes())
        log[log.index(MARK.encode())] ^= 0 if CONTROL else 1
        file.write_bytes(log)

        back = [damaged, *behind]
        for node in back:
            fleet.launch(node)
        for node in back:
            require(eventually(lambda: fleet.client.call("GET", node.url + "/healthz").status == 200, 60), "no start")
        print(fleet.client.call("GET", damaged.url + "/readyz").text.strip(), flush=True)
        for node in back:
            vouched = fleet.operate("ledger", "vouch", node.name, "--accept-loss", at=node, must_succeed=False)
            print((vouched.stdout + vouched.stderr).strip(), flush=True)
        if not eventually(lambda: all(map(fleet.is_ready, back)), 30):
            return "the ledger waits for the missing nodes"
        found = len(fleet.wins(at=damaged))
        if found < WINS:
            for node in gone:
                fleet.launch(node)
            eventually(lambda: all(map(fleet.is_ready, gone)), 30)
            for node in gone:
                state = fleet.client.call("GET", node.url + "/readyz").text.strip()
                print(f"{node.name}, started again, has exit status {node.process and node.process.poll()}: {state}")
            found = len(fleet.wins(at=damaged))
        require(found == WINS, f"the ledger is ready, with {found} of {WINS} acknowledged wins")
        return f"all {WINS} acknowledged wins are on record"


run(check)
