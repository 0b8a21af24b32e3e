"""`ledger add` and `ledger remove` lose no win, leave no gap over 0.5 s and keep 95% of the bids.

A ledger of three grows to five, and its leader is killed while the fifth node joins. That node, still dead, and the
next leader are then removed, and the first joins again on an empty disk. With --control no node is killed.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby

from lib.check import eventually, require, run
from lib.cluster import Cluster, Node, local_cluster
from lib.exchange import Auction, Exchange
from lib.fixtures import campaign
from lib.fleet import CONTROL, free_ports

NEW = ["added-1", "added-2"]


def node(cluster: Cluster, name: str) -> Node:
    cluster.read_nodes()
    return next(each for each in cluster.ledgers if each.name == name)


def list_new_nodes(cluster: Cluster) -> None:
    file, ports, entries = cluster.dir / "fleet.yaml", free_ports(), ""
    for name, region in zip(NEW, cluster.regions):
        numbers = ", ".join(f"{kind}_port: {next(ports)}" for kind in ("http", "link", "raft"))
        entries += f"- {{name: {name}, region: {region}, host: 127.0.0.1, {numbers}}}\n"
    draft = file.with_suffix(".draft")
    draft.write_text(file.read_text().replace("\nbrokers:", f"\n{entries}brokers:"))
    draft.replace(file)
    for name in NEW:
        cluster.cli("cluster", "start", name)


def shards(cluster: Cluster) -> list[dict]:
    """As a node that stays a member sees them."""
    url = node(cluster, NEW[0]).url + "/v1/ledger/members"
    token = {"Authorization": f"Bearer {cluster.settings['admin_token']}"}
    return cluster.client.call("GET", url, b"", token).json()["shards"]


def await_page(cluster: Cluster, name: str, page: str) -> None:
    url = node(cluster, name).url + page
    require(eventually(lambda: cluster.client.call("GET", url).status == 200, 90), f"{url} does not give 200")


def change_members(cluster: Cluster) -> None:
    list_new_nodes(cluster)
    for name in NEW:
        await_page(cluster, name, "/healthz")
    cluster.cli("ledger", "add", NEW[0])
    await_page(cluster, NEW[0], "/readyz")
    first = next(shard["leader"] for shard in shards(cluster) if shard["leader"] != NEW[0])
    with ThreadPoolExecutor(1) as pool:
        adding = pool.submit(cluster.cli, "ledger", "add", NEW[1], must_succeed=CONTROL)
        has_entries = lambda: any(cluster.dir.glob(f"data/{NEW[1]}/log/*/current/log_*"))
        require(eventually(has_entries, 40, 0.01), "the fifth node got no entries")
        if not CONTROL:
            cluster.kill(node(cluster, first))
        print(adding.result())
    cluster.cli("ledger", "add", NEW[1])
    await_page(cluster, NEW[1], "/readyz")
    require(all(len(shard["members"]) == 5 for shard in shards(cluster)), f"not five: {shards(cluster)}")

    cluster.cli("ledger", "remove", first)
    led = shards(cluster)[0]
    second = next(name for name in [led["leader"], *led["members"]] if name != NEW[0])
    for _ in range(2):
        cluster.cli("ledger", "remove", second)
    slip = cluster.cli("ledger", "remove", "nobody", must_succeed=False)
    require("nobody is not a member" in slip.stderr, f"a wrong name was taken: {slip}")
    require(all(len(shard["members"]) == 3 for shard in shards(cluster)), f"not three: {shards(cluster)}")

    time.sleep(10)  # as the command says
    for name in first, second:
        cluster.cli("cluster", "stop", name)
    # Two of the five nodes that the file lists are gone, and a member must still get through its gate.
    cluster.cli("cluster", "stop", NEW[0])
    cluster.start(node(cluster, NEW[0]))
    shutil.rmtree(cluster.dir / "data" / first)
    cluster.cli("cluster", "start", first)
    await_page(cluster, first, "/healthz")
    cluster.cli("ledger", "add", first)
    await_page(cluster, first, "/readyz")


def longest_gap(auctions: list[Auction], bidder: str, name: str) -> float:
    own = sorted((a.call.sent, bool(a.bids)) for a in auctions if (a.bidder.name, a.campaign) == (bidder, name))
    runs = [[sent for sent, _ in run] for has_bid, run in groupby(own, lambda each: each[1]) if not has_bid]
    return max((run[-1] - run[0] for run in runs), default=0)


def check() -> str:
    with local_cluster(regions=3, options=["--ledgers", "3", "--shards", "2"]) as cluster:
        names = ["sale", "spring", "summer"]
        exchange = Exchange(cluster)
        cluster.create([campaign(name, budget="100000") for name in names])
        exchange.warm_up(*names)
        warm = len(exchange.auctions)
        with exchange.traffic(names, 150, exchange.bill):
            change_members(cluster)
        auctions = exchange.auctions[warm:]
        require(time.monotonic() - auctions[-1].call.sent < 5, "the traffic ended before the changes did")
        cluster.nodes = [each for each in cluster.nodes if each.process.is_running()][::-1]
        for name in names:
            exchange.audit(name)
        kept = sum(bool(each.bids) for each in auctions) / len(auctions)
        gap = max(longest_gap(auctions, bidder.name, name) for bidder in cluster.bidders for name in names)
        figures = f"{len(exchange.wins())} wins are charged once, {kept:.2%} of requests got a bid, gap {gap:.2f} s"
        require(kept >= 0.95 and gap <= 0.5, figures)
        return figures


run(check)
