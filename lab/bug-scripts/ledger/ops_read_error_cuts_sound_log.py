"""A read error that passes must not make a ledger node cut its sound Raft log (B3, L1, L6).

Three ledger nodes acknowledge 50 wins and a pause, and are stopped cleanly. During one start, each gets EIO when it
reads the second 4 KB of its open log segment. No byte on any disk is bad, and the errors end before the next start.
With --control no read fails. With --whole-file every read of that file fails.
"""

import sys
import time

from lib.check import LIB, command, eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

WINS = 50
FAULT = "r log_inprogress " + ("error:5" if "--whole-file" in sys.argv else "sector:4096")


def check() -> str:
    with fleet_folder() as fleet:
        library, faults = fleet.dir / "disk.so", fleet.dir / "faults"
        faults.mkdir()
        command("gcc", "-O2", "-shared", "-fPIC", "-o", library, LIB / "ledger_disk.c", "-ldl")
        fleet.found(ledgers=3)
        fleet.create(campaign("shoes"))
        require(fleet.bill(fleet.bids("shoes", WINS)) == {204: WINS}, "set-up: the wins were not acknowledged")
        fleet.api("PATCH", "/v1/campaigns/shoes", {"status": "paused"})
        time.sleep(3)
        fleet.stop_all()

        def log_bytes(node) -> int:
            return sum(file.stat().st_size for file in fleet.data(node).glob("log/*/current/log_*"))

        def has_started(node) -> bool:
            return not node.is_running() or fleet.client.call("GET", node.url + "/healthz").status == 200

        before = list(map(log_bytes, fleet.ledgers))
        require(min(before) > 8192, f"set-up: the logs have only {before} bytes")
        for node in fleet.ledgers:
            node.env = {"LD_PRELOAD": str(library), "DISK_FAULTS": str(faults)}
            if not CONTROL:
                (faults / node.name).write_text(FAULT)
            fleet.launch(node)
        require(eventually(lambda: all(map(has_started, fleet.ledgers)), 90), "set-up: a node neither ran nor exited")
        print(f"the logs had {before} bytes, and now have {list(map(log_bytes, fleet.ledgers))}", flush=True)

        in_parallel(fleet.stop, fleet.ledgers)
        for node in fleet.ledgers:
            node.env = {}
            fleet.launch(node)
        eventually(lambda: all(map(has_started, fleet.ledgers)), 90)
        is_up = eventually(lambda: all(map(fleet.is_ready, fleet.ledgers)), 30)
        aside = sum(len(list(fleet.data(node).glob("damaged/*"))) for node in fleet.ledgers)
        state = fleet.client.call("GET", fleet.ledgers[0].url + "/readyz").text
        require(is_up, f"the ledger is down on sound disks, and damaged/ has {aside} folders: {state}")
        found = len(fleet.wins())
        shown = fleet.admin("GET", "/v1/campaigns/shoes")
        status = shown.json()["status"] if shown.status == 200 else "gone"
        seen = f"the ledger is ready, with {found} of {WINS} acknowledged wins, and the paused campaign is {status}"
        require(found == WINS and status == "paused", f"{seen}; damaged/ has {aside} folders")
        return seen


run(check)
