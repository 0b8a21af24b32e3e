"""A ledger that was installed and restored by the manual starts (O1, O14).

The node runs as a user of its own, as under the shipped units. Root takes the backup, empties the data folder and runs
`ledger restore` as docs/ledger.md writes it. With --control the node's user runs the restore. It needs root.
"""

import os
import shutil
import subprocess

from lib.check import command, eventually, require, run
from lib.fleet import CONTROL, THIS_RELEASE, fleet_folder

AS_USER = ["setpriv", "--reuid", "nobody", "--regid", "nogroup", "--clear-groups"]


def check() -> str:
    require(os.geteuid() == 0, "setup: this check needs root")
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1)
        (node,) = fleet.ledgers
        command("chown", "-R", "nobody", fleet.dir)
        ledger = [THIS_RELEASE / "bin/tamberlane", "ledger"]
        which = ["--config", fleet.file, "--name", node.name]

        def starts() -> bool:
            with (fleet.dir / f"{node.name}.log").open("wb") as log:
                node.process = subprocess.Popen([*AS_USER, *ledger, *which], stdout=log, stderr=log)
            eventually(lambda: not node.is_running() or fleet.is_ready(node), 60)
            return fleet.is_ready(node)

        command(*AS_USER, *ledger, "init", *which)
        require(starts(), "setup: the node did not start")
        backup = fleet.backup()
        fleet.stop(node)
        for entry in fleet.data(node).iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        if CONTROL:
            shutil.chown(backup, "nobody")
        command(*(AS_USER if CONTROL else []), *ledger, "restore", backup, *which)
        started = starts()
        reason = next((line for line in fleet.log(node).splitlines() if "Exception" in line), "")
        require(started, f"the restore succeeded, and the node exited {node.process.poll()}: {reason[:160]}")
        return "the restored node started"


run(check)
