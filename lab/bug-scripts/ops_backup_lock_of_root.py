#!/usr/bin/env python3
"""One backup that root takes must not stop the nightly job of the folder's owner (O13). This script needs root.

Root saves a backup in a folder of the user nobody, as with sudo before an upgrade. That user then saves one under the
same name. With --control root's has another name.
"""

import os
import shutil

from lib.check import command, require, run
from ops_fleet import CONTROL, THIS_RELEASE, fleet_folder

NOBODY = 65_534


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1)
        (node,), folder = fleet.ledgers, fleet.dir / "backups"
        fleet.prepare(node, "init")
        fleet.start(node)
        fleet.dir.chmod(0o755)
        folder.mkdir()
        token = shutil.copy(fleet.dir / "secrets/token", folder)
        for path in folder, token:
            os.chown(path, NOBODY, NOBODY)

        fleet.operate("ledger", "backup", folder / ("other.zip" if CONTROL else "ledger.zip"))
        as_owner = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
        argv = ["ledger", "backup", folder / "ledger.zip", "--url", node.url, "--token-file", token]
        nightly = command(*as_owner, THIS_RELEASE / "bin/tamberlane", *argv, must_succeed=False)
        figures = f"the owner's backup exited {nightly.returncode}: {nightly.stderr or nightly.stdout}"
        require(nightly.returncode == 0, figures)
        return figures


run(check)
