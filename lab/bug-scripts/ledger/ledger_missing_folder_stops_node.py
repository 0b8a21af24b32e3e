"""A follower outlives the loss of its history's folder, as it does the loss of the files in it (L16).

The follower is restarted first, so that it has no history file open. With --control only the files are deleted.
"""

import shutil
import time

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, SMALL_JVM, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=3)
        for node in fleet.ledgers:
            node.env = {"TAMBERLANE_JAVA_OPTS": f"{SMALL_JVM} -Dtamberlane.snapshot-every-bytes=200000"}
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        fleet.create(campaign("shoes"))
        time.sleep(15)
        node = fleet.ledgers[-1]
        fleet.stop(node)
        fleet.start(node)
        folder = fleet.data(node) / "history-0"
        if CONTROL:
            for file in folder.glob("*.history"):
                file.unlink()
        else:
            shutil.rmtree(folder)
        eventually(lambda: not node.is_running(), 25)
        require(node.is_running(), f"the node exited {node.process.poll()} at its next snapshot")
        fleet.api("GET", "/v1/changes?campaign=shoes", at=node)
        return "the node runs, and serves its history"


run(check)
