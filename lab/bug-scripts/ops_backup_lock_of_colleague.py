#!/usr/bin/env python3
"""One operator's backup must not shut another out of a folder that their group shares (O13). This script needs root.

The folder is root's, with mode 2770 and the operators' group. Root saves a backup there, as with sudo,
and a member of the group then saves one under the same name. With --control root's has another name.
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
        os.chown(folder, 0, NOBODY)
        folder.chmod(0o2770)
        token = shutil.copy(fleet.dir / "secrets/token", folder)
        os.chown(token, NOBODY, NOBODY)

        fleet.operate("ledger", "backup", folder / ("other.zip" if CONTROL else "ledger.zip"))
        as_member = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
        argv = ["ledger", "backup", folder / "ledger.zip", "--url", node.url, "--token-file", token]
        nightly = command(*as_member, THIS_RELEASE / "bin/tamberlane", *argv, must_succeed=False)
        figures = f"the member's backup exited {nightly.returncode}: {nightly.stderr or nightly.stdout}"
        require(nightly.returncode == 0, figures)
        return figures


run(check)
