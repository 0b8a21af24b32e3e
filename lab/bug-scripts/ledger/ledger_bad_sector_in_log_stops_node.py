# Expected to fail: exits at each of \d+ starts
"""One node's Raft log has an unreadable sector. The node must repair that from its peers, with no operator (L6).

Reads of 4 KB of its open segment fail with EIO until those bytes are written again, as on a real disk. Its two peers
are sound and go on running. With --control the same 4 KB are overwritten instead.
"""

from lib.check import LIB, command, eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

WINS = 50
SECTOR = 4096
STARTS = 3


def check() -> str:
    with fleet_folder() as fleet:
        library, faults = fleet.dir / "disk.so", fleet.dir / "faults"
        faults.mkdir()
        command("gcc", "-O2", "-shared", "-fPIC", "-o", library, LIB / "ledger_disk.c", "-ldl")
        fleet.found(ledgers=3)
        fleet.create(campaign("shoes"))
        require(fleet.bill(fleet.bids("shoes", WINS, seconds=90)) == {204: WINS}, "set-up: a win was not acknowledged")
        node = fleet.ledgers[-1]

        def open_segment():
            files = fleet.data(node).glob("log/*/current/log_inprogress_*")
            return next((file for file in files if len(file.read_bytes().rstrip(b"\0")) > 3 * SECTOR), None)

        require(eventually(open_segment, 90, 0.5), "set-up: the open segment is too short")
        fleet.kill(node)
        segment = open_segment()
        if CONTROL:
            with segment.open("r+b") as file:
                file.seek(SECTOR)
                file.write(b"x" * SECTOR)
        else:
            (faults / node.name).write_text(f"rw current/{segment.name} sector:{SECTOR}")
        node.env = {"LD_PRELOAD": str(library), "DISK_FAULTS": str(faults)}

        for _ in range(STARTS):
            fleet.launch(node)
            eventually(lambda: not node.is_running() or fleet.is_ready(node), 90)
            if node.is_running():
                break
        require(node.is_running(), f"the node exits at each of {STARTS} starts: {fleet.log(node)[-200:]}")
        require(fleet.is_ready(node), "the node runs, and is not ready")
        found = len(fleet.wins(at=node))
        require(found == WINS, f"the node is ready, with {found} of {WINS} acknowledged wins")
        return f"the node is ready, with all {WINS} acknowledged wins"


run(check)
