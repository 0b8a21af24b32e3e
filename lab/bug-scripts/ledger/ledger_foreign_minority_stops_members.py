"""Two listed nodes of five that have another ledger's disks must not stop the three members (L27, L35).

Two nodes are listed to grow a ledger of three, and are started on disks that an earlier ledger has left on their
machines. One member is not yet in their reach. With --control the members have restarted since the listing.
"""

import json
import time

from lib.ledger import CONTROL, ledger
from lib.check import eventually, in_parallel, require, run


def check() -> str:
    with ledger(3) as rig:
        fleet, members = rig.fleet, rig.fleet.ledgers
        added = [rig.new_node(launch=False), rig.new_node(launch=False)]
        earlier = json.loads(fleet.file.read_text())
        del earlier["regions"][0]["node_routes"]
        spare = lambda: {kind: fleet.free_port() for kind in ("link_port", "raft_port")}
        earlier["ledgers"] = [fleet.entry(node) | spare() for node in added]
        file = fleet.dir / "earlier.yaml"
        file.write_text(json.dumps(earlier))
        in_parallel(lambda node: fleet.cli("ledger", "init", "--config", file, "--name", node.name), added)
        for node in added:
            node.config = file
        fleet.start(*added)
        fleet.stop(*added)
        for node in added:
            node.config = None

        for node in members if CONTROL else []:
            fleet.stop(node)
            fleet.start(node)
        rig.relay.cut(added, members[:1])
        rig.launch(*added)
        eventually(lambda: not all(node.is_running() for node in members), 15)
        time.sleep(8)
        rig.show(*members, *added)
        statuses = [node.process.poll() for node in members]
        bids = bool(eventually(lambda: fleet.ask("sale"), 5))
        figures = f"the three members' exit statuses are {statuses}; the fleet bids: {bids}"
        require(statuses == [None] * 3, figures)
        return figures


run(check)
