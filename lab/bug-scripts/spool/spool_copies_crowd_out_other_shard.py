"""R19, R20: one shard's spool copies fill a bidder's disk, so another's wins stay in memory and a kill loses them.

The bidder has a small disk, and its broker is frozen. Wins of one shard arrive, and then wins of the other. Without
their copies, all would fit. With --control all are of one shard, whose copies then give way.
"""

import os
import sys
import time
from collections import Counter
from signal import SIGCONT, SIGSTOP

from lib.check import command, eventually, in_parallel, require, run
from lib.client import JSON
from lib.cluster import json_lines
from lib.exchange import Bid, bids_in
from lib.fixtures import campaign, request
from lib.orders import name_in
from lib.fleet import CONTROL, Fleet, fleet_folder
from lib.stress import pipeline

DISK_BYTES = 4 << 20
FIRST_WINS, SECOND_WINS, AT_ONCE = 14_000, 12_000, 250


def many_bids(fleet: Fleet, name: str, count: int) -> list[Bid]:
    url, deadline = f"{fleet.bidders[0].bid_address}/bid/default?key={fleet.key}", time.monotonic() + 120
    imps = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(100)]
    bids: list[Bid] = []
    while len(bids) < count:
        bids += bids_in(fleet.client.call("POST", url, json_lines([request(name) | {"imp": imps}]), JSON))
        require(time.monotonic() < deadline, f"set-up: {name} got only {len(bids)} bids")
    return bids[:count]


def send(fleet: Fleet, bids: list[Bid]) -> Counter[str]:
    """Sends 2,500 wins a second, each once."""

    class Address:
        bid_url = fleet.bidders[0].bid_address

    def part(start: int) -> Counter[str]:
        time.sleep(start / 2_500)
        return pipeline(Address, [bid.notice() for bid in bids[start : start + AT_ONCE]])  # type: ignore[arg-type]

    return sum(in_parallel(part, range(0, len(bids), AT_ONCE)), Counter())


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1, shards=2)
        (ledger,), (broker,), (bidder,) = fleet.ledgers, fleet.brokers, fleet.bidders
        disk = fleet.data(bidder)
        disk.mkdir(parents=True)
        command("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "none", disk)
        try:
            fleet.prepare(ledger, "init")
            fleet.start(*fleet.nodes)
            first, second = name_in(0, 2, "first"), name_in(0 if CONTROL else 1, 2, "second")
            fleet.create(campaign(first), campaign(second))
            batches = many_bids(fleet, first, FIRST_WINS), many_bids(fleet, second, SECOND_WINS)
            broker.signal(SIGSTOP)
            answers = send(fleet, batches[0]) + send(fleet, batches[1])
            require(answers == {"503": FIRST_WINS + SECOND_WINS}, f"set-up: the wins got {answers}")
            time.sleep(5)
            sizes: Counter[str] = Counter()
            for file in disk.glob("notices-*/*"):
                sizes[f"{file.parent.name}/*{file.suffix}"] += file.stat().st_size
            print(dict(sizes), flush=True)
            fleet.kill(bidder, broker)
            broker.signal(SIGCONT)
            fleet.start(broker)
            fleet.start(bidder)
            drained = eventually(lambda: not fleet.metric(bidder, "tamberlane_bidder_spool_bytes"), 60)
            require(drained, "set-up: the spool did not drain")
            logged = {win["bid_id"] for win in fleet.wins()}
        finally:
            fleet.kill(bidder)
            command("umount", disk, must_succeed=False)
        lost = sum(bid.id not in logged for bids in batches for bid in bids)
        copies = sum(size for name, size in sizes.items() if name.endswith(".copy"))
        figure = f"{lost} of {answers.total()} wins were lost, while copies took {copies / DISK_BYTES:.0%} of the disk"
        require(not lost, figure)
        return figure


if not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], os.environ | {"HAS_OWN_MOUNTS": "1"})
run(check)
