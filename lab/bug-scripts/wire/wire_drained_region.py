"""A drained region's bidder is unready for bids and sends its clients away by steps, but still bids and takes wins."""

import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire import Wire, bid_request, get_bids, notice_request, on_record, port_of

CONNECTIONS = 100


def check() -> str:
    with local_cluster(2, 1, "0", 300, ["--ledgers", "1"]) as cluster:
        cluster.create([campaign("c")])
        bidder, other = cluster.bidders
        get_bids(bidder, "c", 1)
        passes = lambda node, name: cluster.client.call("GET", f"{node.url}/readyz/{name}").status == 200
        pool = [Wire(port_of(bidder.bid_url)) for _ in range(CONNECTIONS)]
        ended_at: list[float] = []

        def half_have_gone() -> bool:
            for wire in list(pool):
                answer = wire.ask(bid_request(bidder, "c", tmax=5000))
                require(answer.status in (200, 204), f"a request got {answer.status}")
                if answer.headers.get("connection") == "close":
                    wire.close()
                    pool.remove(wire)
                    ended_at.append(time.monotonic())
            return len(pool) <= CONNECTIONS // 2

        began = time.monotonic()
        said = cluster.cli("bidding", "drain", "--region", bidder.region).stdout
        require(f"Region {bidder.region} is drained" in said, f"the command said {said!r}")
        require(eventually(lambda: not passes(bidder, "bids"), 30), "the bidder stayed ready for bids")
        metrics = cluster.client.call("GET", f"{bidder.url}/metrics").text
        require("tamberlane_bidder_drained 1" in metrics, "the alerts are not told of the drain")
        require(eventually(half_have_gone, 60), f"{len(pool)} connections stayed")
        require(ended_at[-1] - began > 3, "the clients were sent away all at once")
        require(eventually(lambda: passes(bidder, "notices"), 30), "the bidder is not ready for notices")
        require(eventually(lambda: passes(other, "bids"), 30), "another region was drained too")

        wins = get_bids(bidder, "c", 5)
        for win in wins:
            Wire(port_of(bidder.bid_url)).ask(notice_request(win))
        require(on_record(cluster, "c", wins, 30) == len(wins), "a win is not on record")

        (ledger,) = cluster.ledgers
        cluster.cli("cluster", "stop", ledger.name)
        cluster.start(ledger)
        require("is drained" in cluster.cli("bidding", "status").stdout, "a restart ended the drain")

        cluster.cli("bidding", "start", "--region", bidder.region)
        require(eventually(lambda: passes(bidder, "bids"), 60), "the bidder stayed unready")

        cluster.cli("bidding", "drain", "--region", bidder.region)
        cluster.cli("cluster", "down")
        cluster.up()
        require("is drained" in cluster.cli("bidding", "status").stdout, "starting the cluster again ended the drain")
    return f"half of its clients had gone after {ended_at[-1] - began:.0f} s"


if __name__ == "__main__":
    run(check)
