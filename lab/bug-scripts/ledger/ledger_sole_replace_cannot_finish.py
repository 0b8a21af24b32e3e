"""L37, R39: a repeat of `ledger replace` finishes an interrupted run, also in a ledger of one node and several shards.

The old node is killed once it has left the first of three shards, and is started again on its own disk. The command is
then repeated at each node, and so is `ledger add`. With --control it is killed while it is still in every shard.
"""

import threading
import time

from lib.ledger import CONTROL, ledger
from lib.check import eventually, in_parallel, require, run


def check() -> str:
    with ledger(1, shards=3) as rig:
        fleet, (old,) = rig.fleet, rig.fleet.ledgers
        new = rig.new_node()
        rig.relay.delay = 0.05
        command = threading.Thread(target=lambda: rig.change("replace", old, new, at=old), daemon=True)
        command.start()
        awaited = [old.name, new.name] if CONTROL else [new.name]
        require(eventually(lambda: rig.view(new).get("members") == awaited, 60, 0.01), "set-up: no change came")
        time.sleep(0 if CONTROL else 0.5)
        fleet.kill(old)
        rig.launch(old)
        command.join()
        time.sleep(10)

        def succeeds(*words: object) -> bool:
            return 0 in in_parallel(lambda node: rig.change(*words, at=node).returncode, [old, new])

        attempts = [("replace", old, new), ("add", new), ("add", old), ("replace", old, new)]
        is_mended = any(succeeds(*words) for words in attempts)
        rig.show(old, new)
        stops = [fleet.admin("PUT", "/v1/bidding", {"enabled": False}, at=node).status for node in (old, new)]
        reads = [fleet.admin("GET", "/v1/wins", at=node).status for node in (old, new)]
        backup = fleet.operate("ledger", "backup", fleet.dir / "backup.zip", must_succeed=False).returncode
        figure = f"a stop gets {stops}, the win log {reads}, and a backup exits {backup}"
        require(is_mended, f"no command finishes the replacement: {figure}")
        return figure


run(check)
