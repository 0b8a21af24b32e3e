"""O13: `ledger --config F --name N backup FILE` does not exit 0 if SIGTERM ends it before it has saved anything.

With --control the subcommand comes first.
"""

import subprocess
import time

from lib.check import require, run
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        node, file = fleet.ledgers[0], fleet.dir / "backup.zip"
        argv = ["bin/tamberlane", "ledger", *([] if CONTROL else ["--config", fleet.file, "--name", node.name])]
        argv += ["backup", file, "--url", node.url, "--token-file", fleet.dir / "secrets/token"]
        for tenths in range(1, 11):
            file.unlink(missing_ok=True)
            with subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as backup:
                time.sleep(tenths / 10)
                backup.terminate()
            require(backup.returncode or file.exists(), f"stopped after {tenths / 10} s, it exited 0 with no backup")
        return "no run exited 0 without a backup"


run(check)
