#!/usr/bin/env python3
"""record_load.py with sick disks among its faults. It takes the same options, and belongs beside it.

    record_load_disks.py --out DIR --faults slow,slow,hang,full,kill,freeze,partition

`slow` delays the syncs of one to five ledger nodes or of bidders, `hang` stops one node's writes, and `full` makes a
bidder's fail.
"""

import asyncio
import resource
import signal
import subprocess

import record_load
from record_load import Run, arguments, now

DISK_FAULTS = ("slow", "hang", "full")


class SickRun(Run):
    def __init__(self, options):
        super().__init__(options)
        self.orders, library = self.out / "orders", self.out / "disk.so"
        self.orders.mkdir()
        source = record_load.DISK_SHIM
        subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        preloaded = f"{library} {self.fleet.env.get('LD_PRELOAD', '')}".strip()
        self.fleet.env |= {"LD_PRELOAD": preloaded, "DISK_FAULTS": str(self.orders)}
        self.kinds = options.faults.split(",")
        options.faults = ",".join(kind for kind in self.kinds if kind not in DISK_FAULTS) or "freeze"

    async def fault(self):
        rng, fleet = self.fault_rng, self.fleet
        kind = rng.choice(self.kinds)
        if kind not in DISK_FAULTS:
            return await super().fault()
        leader, ledgers = rng.choice([name for _, name in self.leaders.values()]), fleet.named("ledger")
        bidder = rng.choice(fleet.named("bidder"))
        if kind == "slow":
            names = rng.choice([[leader], rng.sample(ledgers, 2), rng.sample(ledgers, 3), ledgers, [bidder]])
            order = f"s /data/ slow:{rng.choice([60, 120, 200, 300, 450])}"
        elif kind == "hang":
            names, order = [rng.choice([leader, leader, rng.choice(ledgers), bidder])], "ws /data/ hang"
        else:
            names, order = [bidder], "w /data/ error:28"
        names = [name for name in names if not (self.orders / name).exists()]
        length = max(0.1, min(rng.choice([1, 3, 8, 15, 30]), self.fault_end - now()))
        self.note("sick", t0=now(), t1=now() + length, nodes=names, how=kind, order=order)
        for name in names:
            (self.orders / name).write_text(order)
        await asyncio.sleep(length)
        for name in names:
            (self.orders / name).unlink()


async def start():
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    await SickRun(arguments()).main()


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    asyncio.run(start())
