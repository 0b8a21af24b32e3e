"""A follower that was frozen during an import runs out of heap when it is sent a snapshot, although the books fit its
heap.

With --full the nodes have the 2 GB of heap of docs/sizing.md, and the shard has just under its 1 GiB of campaigns.
By default both are a quarter of that, and so is the log between snapshots, to save time.
The control freezes nobody.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import banner, campaign
from lib.stress import CONTROL, FULL, at, ended, keep_only_ledgers, leader, one_region, out_of_memory, store_all
from lib.load import metrics

SCALE = 4 if FULL else 1
CAMPAIGNS = 1_000 * SCALE
AD_BYTES = 65_000  # four of them in each campaign
JAVA = f"-Xmx{512 * SCALE}m -Dtamberlane.snapshot-every-bytes={32_000_000 * SCALE}"


def check() -> str:
    with one_region(java=JAVA) as cluster:
        keep_only_ledgers(cluster)
        first = leader(cluster)

        def write(count: int, word: str) -> None:
            ads = [banner(id=f"c{n}", markup=f"<div>{word * (AD_BYTES // len(word))}</div>") for n in range(4)]
            stored = store_all(cluster, first, lambda n: campaign(f"c{n}", creatives=ads), count, 10)
            require(set(stored) <= {200, 507}, f"set-up: the import got {stored}")

        def write_until_the_log_is_trimmed() -> None:
            reached = metrics(first)["ledger_committed_index"]
            starts = lambda: [int(file.name[4:].split("-")[0]) for file in first.data_dir.glob("log/**/log_*-*")]
            for edition in range(60):
                write(CAMPAIGNS // 10, f"Summer sale {edition} ")
                if min(starts(), default=reached + 1) > reached:
                    return
            require(False, "set-up: the leader's log was never trimmed")

        write(CAMPAIGNS, "Spring sale ")
        time.sleep(3)
        require(not ended(cluster.ledgers), "set-up: the import alone ended a node")
        follower = next(node for node in cluster.ledgers if node not in (first, leader(cluster)))
        if CONTROL:
            write_until_the_log_is_trimmed()
        else:
            with follower.frozen():
                write_until_the_log_is_trimmed()
        require(not ended(cluster.ledgers), "set-up: the second import ended a node")

        def has_caught_up() -> bool:
            return "Summer" in at(cluster, follower, "GET", "/v1/campaigns/c0").text

        eventually(lambda: ended([follower]) or has_caught_up(), 120, 1)
        require(
            not ended([follower]),
            f"with {CAMPAIGNS * 4 * AD_BYTES >> 20} MiB of campaigns in {512 * SCALE} "
            "MiB of heap, the woken follower exited"
            f"{' with OutOfMemoryError' if out_of_memory(cluster, [follower]) else ''}; "
            f"{3 - len(ended(cluster.ledgers))} nodes with the same books and heap run on",
        )
        require(has_caught_up(), "the follower had not caught up after 120 s")
        return "the follower lives, and has caught up"


run(check)
