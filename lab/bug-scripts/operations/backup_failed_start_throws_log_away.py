"""One start with too little memory throws a sound log away at every ledger node, and the ledger never comes back.

Three ledger nodes with 12 shards have acknowledged 100 wins, and are stopped cleanly. They are started with a heap of
128 MB, which is too little, and exit. The operator gives them their former heap back, and starts them again. With
--control the start with the small heap is left out.
"""

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, SMALL_JVM, fleet_folder
from lib.ops_common import say


def comes_up(fleet, seconds: float, java: str = "") -> bool:
    for node in fleet.ledgers:
        node.env = {"TAMBERLANE_JAVA_OPTS": f"{SMALL_JVM} {java}"}
        fleet.launch(node)
    is_ready = lambda: all(map(fleet.is_ready, fleet.ledgers))
    eventually(lambda: is_ready() or not any(node.is_running() for node in fleet.ledgers), seconds, 0.5)
    return is_ready()


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=3, shards=12)
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        fleet.create(*(campaign(f"sale-{number}") for number in range(50)))
        bids = [bid for number in range(50) for bid in fleet.bids(f"sale-{number}", 2)]
        require(fleet.bill(bids) == {204: 100}, "set-up: not every win was acknowledged")
        fleet.kill(*fleet.brokers, *fleet.bidders)
        fleet.stop(*fleet.ledgers)

        if not CONTROL:
            comes_up(fleet, 40, "-Xmx128m")
            say("with 128 MB the nodes exited", fleet.stop(*fleet.ledgers))
        is_up = comes_up(fleet, 60)
        emptied = [node for node in fleet.ledgers if any(fleet.data(node).glob("damaged/log-*"))]
        seen = f"{len(emptied)} of 3 nodes threw a sound log away"
        if not is_up:
            node = fleet.ledgers[0]
            said = [
                line for line in fleet.client.call("GET", node.url + "/readyz").text.splitlines() if "ready" not in line
            ]
            vouched = fleet.operate("ledger", "vouch", node.name, "--accept-loss", at=node, must_succeed=False)
            require(False, f"{seen}, and with enough memory the ledger stays down: {said}; vouch says {vouched.stderr}")
        lost = {bid.id for bid in bids} - {row["bid_id"] for row in fleet.wins()}
        require(not lost and not emptied, f"{seen}, and {len(lost)} acknowledged wins are lost")
        return f"{seen}, and the ledger is back with all 100 wins"


run(check)
