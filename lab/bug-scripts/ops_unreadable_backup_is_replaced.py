#!/usr/bin/env python3
"""`ledger backup` must not replace another ledger's backup, even one that it can't read (O36). This script needs root.

Root saves a backup in a folder of the user nobody, as with sudo. The ledger is then founded anew, and that user's
nightly job runs. In the control that user took the first backup too.
"""

import os
import shutil

from lib.check import command, require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, THIS_RELEASE, fleet_folder

NOBODY = 65_534
AS_OWNER = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1)
        (node,), folder = fleet.ledgers, fleet.dir / "backups"
        fleet.prepare(node, "init")
        fleet.start(node)
        fleet.create(campaign("shoes"))
        fleet.dir.chmod(0o755)
        folder.mkdir()
        token, file = shutil.copy(fleet.dir / "secrets/token", folder), folder / "ledger.zip"
        for path in folder, token:
            os.chown(path, NOBODY, NOBODY)
        argv = [THIS_RELEASE / "bin/tamberlane", "ledger", "backup", file, "--url", node.url, "--token-file", token]
        command(*(AS_OWNER if CONTROL else []), *argv)
        saved = file.read_bytes()

        fleet.kill(node)
        fleet.wipe(node)
        fleet.prepare(node, "init")
        fleet.start(node)
        nightly = command(*AS_OWNER, *argv, must_succeed=False)
        replaced = f"the nightly job exited {nightly.returncode}, and replaced the lost ledger's only backup"
        require(file.read_bytes() == saved, replaced)
        return f"the backup was kept: {nightly.stderr}"


run(check)
