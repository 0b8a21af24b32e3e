#!/usr/bin/env python3
"""A backup that stalls at one node must not keep later ones from saving a healthy ledger (O13).

Reads of one node's win log hang, as on a failing disk, while a backup is taken from it. After 75 s, which is past the
command's limit for an answer, the next backup asks a healthy node. With --control the node is frozen instead.
"""

import signal
import subprocess
import time
import uuid
from pathlib import Path

from lib.check import child, command, eventually, require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, THIS_RELEASE, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        shim, faults, file = fleet.dir / "disk.so", fleet.dir / "faults", fleet.dir / "nightly.zip"
        command("gcc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("ledger_disk.c"))
        faults.mkdir()
        fleet.lay_out(ledgers=3)
        sick, healthy, _ = fleet.ledgers
        sick.env = {"LD_PRELOAD": str(shim), "DISK_FAULTS": str(faults)}
        for node in fleet.ledgers:
            fleet.prepare(node, "init")
        fleet.start(*fleet.nodes)
        # Enough that the answer has begun before the win log is read.
        fleet.create(campaign("shoes"), *(campaign(uuid.uuid4().hex) for _ in range(10_000)))
        fleet.bill(fleet.bids("shoes", 20))

        (faults / sick.name).write_text("r .wins hang\n")
        argv = ["ledger", "backup", file, "--url", sick.url, "--token-file", fleet.dir / "secrets/token"]
        with child(THIS_RELEASE / "bin/tamberlane", *argv, stderr=subprocess.DEVNULL) as first:
            require(eventually(Path(f"{file}.unfinished").exists, 30), "the first backup did not begin")
            if CONTROL:
                sick.signal(signal.SIGSTOP)
            eventually(lambda: first.poll() is not None, 75)
            time.sleep(1)
            second = fleet.operate("ledger", "backup", file, at=healthy, must_succeed=False)
            figures = (
                f"the first backup {'still runs' if first.poll() is None else 'has ended'}, "
                f"and the second exited {second.returncode}: {second.stderr}"
            )
        require(second.returncode == 0, figures)
        return figures


run(check)
