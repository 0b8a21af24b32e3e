"""`ledger replace` prints its progress, and fails within 30 s if the new node freezes while it catches up.

A repeat then succeeds once the node runs again. With --control the node does not freeze.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet, ThreadPoolExecutor(1) as pool:
        fleet.found()
        fleet.create(*(campaign(f"c{number}") for number in range(3000)))
        *kept, old = fleet.ledgers
        new = fleet.add("ledger", "east-ledger-6")
        fleet.settings["ledgers"][-1] = fleet.entry(new)
        fleet.save()
        fleet.stop(old)
        for node in kept:
            fleet.stop(node)
            fleet.start(node)
        fleet.launch(new)

        replace = ["ledger", "replace", old.name, new.name]
        first = pool.submit(fleet.operate, *replace, at=kept[0], must_succeed=CONTROL, seconds=60)
        if CONTROL:
            return first.result().stdout.strip()
        has_entries = lambda: any(fleet.dir.glob(f"**/{new.name}/log/*/current/log_*"))
        require(eventually(has_entries, 40, 0.002), "set-up: the new node got no entries")
        new.signal(signal.SIGSTOP)
        frozen = time.monotonic()
        failed = first.result()
        took = time.monotonic() - frozen
        new.signal(signal.SIGCONT)
        print(failed.stdout, failed.stderr)
        require("stopped answering" in failed.stderr and took < 30, f"it ended after {took:.0f} s: {failed.stderr}")
        require("votes in 0 of 1 shards" in failed.stdout, "it printed no progress")
        fleet.operate(*replace, at=kept[0])
        return f"it failed {took:.0f} s after the freeze, and a repeat succeeded"


run(check)
