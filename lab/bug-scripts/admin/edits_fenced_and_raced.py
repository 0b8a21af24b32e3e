"""A fence holds across nodes and shards, and the commands don't wait for frozen nodes.

Five ledger nodes in four regions keep three shards. With --control no node is frozen.
"""

import time
from contextlib import ExitStack
from functools import partial

from lib.admin_tools import CONTROL, CSV, call, leader_of, start_command, stored
from lib.check import require, run, run_parts
from lib.cluster import Cluster, Node, local_cluster
from lib.fixtures import campaign

NAMES = [f"c{number}" for number in range(6)]
# Asking the frozen nodes in turn took over 5 s. This includes the start of a JVM.
COMMAND_S = 4


def fence_from(cluster: Cluster, node: Node, path: str) -> dict[str, str]:
    token = {"Authorization": f"Bearer {cluster.settings['admin_token']}"}
    answer = cluster.client.call("GET", node.admin_url + path, b"", token)
    return {"Tamberlane-Fence": answer.headers["tamberlane-position"]}


def late_resumes(cluster: Cluster) -> None:
    one, two, three = cluster.ledgers[:3]
    pauses = "id,status\n" + "".join(f"{name},paused\n" for name in NAMES)
    call(cluster, one, "PATCH", "/v1/campaigns", pauses, CSV)
    fence = fence_from(cluster, one, "/v1/campaigns")
    require(call(cluster, two, "PATCH", "/v1/campaigns", pauses, CSV).json()["unchanged"] == 6, "setup: not paused")
    resume = partial(call, cluster, three, "PATCH", body={"status": "active"})
    late = [resume(f"/v1/campaigns/{name}", headers=fence).status for name in NAMES]
    require(set(late) == {412}, f"resumes from before an import's unchanged pauses got {late}")
    fence = fence_from(cluster, one, "/v1/campaigns")
    fresh = [resume(f"/v1/campaigns/{name}", headers=fence).status for name in NAMES]
    require(set(fresh) == {200}, f"resumes with a fresh fence got {fresh}")


def late_start(cluster: Cluster) -> None:
    one, two, three = cluster.ledgers[:3]
    call(cluster, one, "PUT", "/v1/bidding", {"enabled": False})
    fence = fence_from(cluster, two, "/v1/bidding")
    call(cluster, one, "PUT", "/v1/bidding", {"enabled": False})
    late = call(cluster, three, "PUT", "/v1/bidding", {"enabled": True}, fence)
    require(late.status == 412, f"a start from before a second stop got {late.status}")


def commands(cluster: Cluster) -> None:
    leaders = [leader_of(cluster, shard) for shard in range(3)]
    frozen = [node for node in cluster.ledgers if node not in leaders][:2]
    urls = [*frozen, *(node for node in cluster.ledgers if node not in frozen)]
    file = cluster.scratch / "cut.csv"
    file.write_text("id,daily_budget\nc0,5\n")
    with ExitStack() as faults:
        for node in [] if CONTROL else frozen:
            faults.enter_context(node.frozen())
        for args in (("bidding", "stop"), ("campaigns", "import", file)):
            began = time.monotonic()
            process = start_command(cluster, urls, *args)
            _, errors = process.communicate(timeout=60)
            seconds = time.monotonic() - began
            print(f"{args[1]} took {seconds:.2f} s")
            require(process.returncode == 0 and seconds < COMMAND_S, f"{args[1]} took {seconds:.1f} s: {errors}")
        require(start_command(cluster, urls, "bidding", "start").wait(60) == 0, "the start failed")
        raised = call(cluster, urls[-1], "PATCH", "/v1/campaigns/c0", {"daily_budget": "50"})
        require(raised.status == 200, f"setup: the raise got {raised.status}")
    time.sleep(3)
    require(cluster.api("GET", "/v1/bidding").json()["enabled"], "a woken node's copy of the stop counted again")
    require(stored(cluster, "c0")["daily_budget"] == "50.00", "a woken node's copy of the cut counted again")


def check() -> str:
    with local_cluster(options=["--shards", "3"]) as cluster:
        cluster.create([campaign(name) for name in NAMES])
        return run_parts({part.__name__: partial(part, cluster) for part in (late_resumes, late_start, commands)})


run(check)
