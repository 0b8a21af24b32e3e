"""A read error that passes must not make a running ledger node give up its sound snapshots (B3, L1, L6).

Three ledger nodes have 50 acknowledged wins and a trimmed log. While each writes one snapshot, its reads of the
snapshots' checksum files get EIO. The errors end, and the nodes are restarted. With --control no read fails.
"""

import signal
import time

from lib.check import LIB, command, eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, SMALL_JVM, fleet_folder

WINS = 50


def check() -> str:
    with fleet_folder() as fleet:
        library, faults = fleet.dir / "disk.so", fleet.dir / "faults"
        faults.mkdir()
        command("gcc", "-O2", "-shared", "-fPIC", "-o", library, LIB / "ledger_disk.c", "-ldl")
        fleet.lay_out(ledgers=3)
        java = f"{SMALL_JVM} -Dtamberlane.snapshot-every-bytes=200000"
        for node in fleet.ledgers:
            node.env = {"LD_PRELOAD": str(library), "DISK_FAULTS": str(faults), "TAMBERLANE_JAVA_OPTS": java}
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        fleet.create(campaign("shoes"))
        require(fleet.bill(fleet.bids("shoes", WINS)) == {204: WINS}, "set-up: the wins were not acknowledged")

        def files(pattern: str) -> list[list]:
            return [list(fleet.data(node).glob(pattern)) for node in fleet.ledgers]

        # A new term closes the first segment, so that it can be trimmed.
        leader = next(node for node in fleet.ledgers if node.name == fleet.members()["shards"][0]["leader"])
        fleet.stop(leader)
        fleet.start(leader)
        # Ratis trims no fewer than 1,024 entries, which an idle shard takes over 100 s to make.
        trimmed = eventually(lambda: not any(files("log/*/current/log_0-*") + files("log/*/current/*progress_0")), 300)
        require(trimmed, "set-up: the logs were not trimmed")

        if not CONTROL:
            for node in fleet.ledgers:
                (faults / node.name).write_text("r .md5 error:5")
        eventually(lambda: not any(files("log/*/sm/snapshot.*")), 20)
        print(f"the nodes have {list(map(len, files('log/*/sm/*.md5')))} snapshots", flush=True)
        fleet.stop(*fleet.ledgers, number=signal.SIGKILL)
        for node in fleet.ledgers:
            (faults / node.name).unlink(missing_ok=True)
            fleet.launch(node)

        time.sleep(1)
        is_up = eventually(lambda: all(map(fleet.is_ready, fleet.ledgers)), 45)
        state = fleet.client.call("GET", fleet.ledgers[0].url + "/readyz").text
        aside = f"{sum(map(len, files('damaged/snapshot-*')))} snapshots and {sum(map(len, files('damaged/log-*')))}"
        require(is_up, f"the ledger is down on sound disks, with {aside} logs in damaged/: {state}")
        found = len(fleet.wins())
        require(found == WINS, f"the ledger is ready, with {found} of {WINS} acknowledged wins")
        return f"the ledger is ready, with all {WINS} acknowledged wins"


run(check)
