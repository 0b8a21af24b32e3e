"""A win gets 204 only once a majority has it on disk, also when the leader has to send its entries again.

The followers' syncs stall, and the leader's Raft connections to two of them are reset. A win that gets 204
meanwhile is on one disk at most. All ledger nodes are then killed, and the four followers start on their own disks
before the leader does. With --control no connection is reset.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from lib.ledger_network import Network
from lib.ledger_rig import CONTROL, rig
from lib.check import eventually, in_parallel, require, run
from lib.exchange import Exchange
from lib.fixtures import campaign

STALL_S = 6


def check() -> str:
    with rig(disk_faults=True) as cluster:
        network = Network(cluster.cluster)
        raft_ports = set(map(int, re.findall(r"raft_port: (\d+)", (cluster.cluster.dir / "fleet.yaml").read_text())))
        time.sleep(3)
        cluster.leader()
        cluster.cluster.create([campaign("c")])
        exchange = Exchange(cluster.cluster)
        bidder = cluster.cluster.bidders[0]
        bids = [exchange.get_bid("c", bidder, 40) for _ in range(41)]
        exchange.deliver(bids.pop().notice())
        leader = cluster.leader()
        followers = cluster.others(leader)
        links = {(leader.name, node.name) for node in followers[:2]}

        for node in followers:
            cluster.break_disk(node, "s /data/ hang")
        notices = {}
        with ThreadPoolExecutor(len(bids)) as pool:
            for count, bid in enumerate(bids):
                time.sleep(STALL_S / len(bids))
                notices[bid.id] = pool.submit(exchange.notify, bidder, bid.notice())
                if count % 8 == 7 and not CONTROL:
                    network.reset(
                        lambda route: (route["from"], route["to"]) in links and route["target_port"] in raft_ports
                    )
            time.sleep(1)
            acknowledged = {name for name, call in notices.items() if call.done() and call.result().status == 204}
            cluster.cluster.kill(*cluster.cluster.ledgers)

        for node in followers:
            cluster.mend_disk(node)
        followers = [cluster.launch(node) for node in followers]
        cluster.leader(followers, 90)
        leader = cluster.launch(leader)
        rejoined = eventually(lambda: cluster.is_ready(leader), 45)
        time.sleep(5)  # for spools to drain
        logs = in_parallel(lambda node: eventually(lambda: cluster.win_ids(node), 30), followers)
        require(all(logs), "a replica did not deliver its win log")
        lost = acknowledged - {name for log in logs for name in log}
        require(
            rejoined and not acknowledged,
            (
                f"{len(acknowledged)} of {len(bids)} wins got 204 while no follower's sync returned; after the restart"
                f" {len(lost)} of them are not in /v1/wins, and the old leader"
                f" {'rejoined' if rejoined else 'cannot rejoin'}"
            ),
        )
        return f"none of {len(bids)} wins got 204 while the followers could not sync"


run(check)
