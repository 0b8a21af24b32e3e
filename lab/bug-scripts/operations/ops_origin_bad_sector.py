"""A ledger node must start when one of its two `origin` files can't be read (L1, and docs/ledger.md's data folder).

A stopped node's `origin` gets a sector that fails reads until it is written again. `origin.copy` is sound.
With --control `origin` is garbled instead.
"""


from lib.check import LIB, command, eventually, require, run
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        shim, faults = fleet.dir / "disk.so", fleet.dir / "faults"
        command("gcc", "-shared", "-fPIC", "-o", shim, LIB / "ledger_disk.c")
        faults.mkdir()
        fleet.lay_out(ledgers=3)
        for node in fleet.ledgers:
            fleet.prepare(node, "init")
        fleet.start(*fleet.ledgers)
        node = fleet.ledgers[0]
        fleet.stop(node)
        origin = fleet.data(node) / "origin"
        if CONTROL:
            origin.write_bytes(bytes(origin.stat().st_size))
        else:
            # The fault goes by a part of the path, so only the first copy is given a name that has that part.
            origin.symlink_to(origin.rename(origin.with_name("on-a-bad-sector")))
            (faults / node.name).write_text("rw on-a-bad-sector sector:0\n")
        node.env = {"LD_PRELOAD": str(shim), "DISK_FAULTS": str(faults)}
        seen = len(fleet.log(node))
        fleet.launch(node)
        eventually(lambda: not node.is_running() or fleet.is_ready(node), 60)
        require(fleet.is_ready(node), f"the node exited {node.process.poll()}: {fleet.log(node)[seen:][:300]}")
        return "the node starts, and is ready"


run(check)
