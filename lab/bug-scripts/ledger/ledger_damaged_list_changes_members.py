"""One damaged bit on one disk must not change who votes (L1, L16, L35).

The log has been trimmed since the last election. A follower of three is stopped, one bit of a peer's name flips in its
`raft-meta.conf`, and it starts again. The leader is then restarted as the docs say. With --control no bit flips.
"""

import secrets
import time

from lib.ledger import CONTROL, ledger
from lib.check import eventually, require, run
from lib.fixtures import banner, campaign


def check() -> str:
    with ledger(3, java="-Dtamberlane.snapshot-every-bytes=60000") as rig:
        fleet, members = rig.fleet, rig.fleet.ledgers
        names = sorted(node.name for node in members)
        rig.bill(fleet.bids("sale", 40))
        large = lambda name: campaign(name, creatives=[banner(markup=f"<p>{secrets.token_urlsafe(15_000)}</p>")])
        for batch in range(10):  # more than one segment of the log
            fleet.create(*(large(f"c{batch}-{number}") for number in range(100)))
        is_trimmed = lambda: not any(rig.files(n, f"current/log_{end}") for n in members for end in ("0-*", "*_0"))
        edit = lambda: fleet.api("PATCH", "/v1/campaigns/sale", {"name": secrets.token_hex(4)})
        require(eventually(lambda: edit() and is_trimmed(), 150, 0), "set-up: the log was not trimmed")
        leader = rig.leader(members)
        damaged, other = (node for node in members if node is not leader)
        fleet.stop(damaged)
        if not CONTROL:
            (file,) = rig.files(damaged, "current/raft-meta.conf")
            content = bytearray(file.read_bytes())
            content[content.index(other.name.encode())] ^= 1
            file.write_bytes(content)
        rig.launch(damaged)
        eventually(lambda: not damaged.is_running() or fleet.is_ready(damaged), 40)
        rig.show(damaged)
        if not damaged.is_running():  # a refusal to start
            fleet.wipe(damaged)
            fleet.start(damaged)
        time.sleep(2)
        fleet.stop(leader)
        rig.launch(leader)
        eventually(lambda: rig.agreed_leader(members), 20)
        rig.show(*members)
        lists = {node.name: rig.view(node).get("members") for node in members}
        require(all(each == names for each in lists.values()), f"with no command, the members are now {lists}")
        return f"the members are still {names}"


run(check)
