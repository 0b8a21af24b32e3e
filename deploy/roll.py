#!/usr/bin/env python3
"""Restarts a fleet's nodes in turn while it bids: ledger nodes, profiles nodes, brokers, and then bidders.

    roll.py --ca-file ca.pem --restart 'ssh {host} sudo systemctl restart tamberlane-{role}@{name}' @nodes.txt

Each URL is a node's http_port, and @FILE has one a line. List every ledger node and broker. A node is restarted only
while those, and all of its own role, are ready and whole, and have no wins in a spool. Bidders are taken from the
regions by turns, and never all of a region's at once. The first failure ends the roll, with status 1.
"""

import argparse
import http.client
import re
import shlex
import ssl
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import groupby
from urllib.parse import urlsplit

ROLES = ["ledger", "profiles", "broker", "bidder"]
LOOK_S = 0.5


class Failure(Exception):
    pass


@dataclass(frozen=True)
class Node:
    url: str
    name: str
    role: str
    region: str
    leads: bool


def values(metrics: str, series: str) -> list[float]:
    return [float(value) for value in re.findall(rf"^{series}(?:{{.*}})? (\S+)$", metrics, re.MULTILINE)]


def batches(bidders: list[Node], size: int) -> list[list[Node]]:
    """Each region that has several bidders keeps one."""
    listed = Counter(node.region for node in bidders)
    turn = {node: [each for each in bidders if each.region == node.region].index(node) for node in bidders}
    found: list[list[Node]] = []
    for node in sorted(bidders, key=lambda node: (turn[node] + 0.5) / listed[node.region]):
        last = found[-1] if found else []
        neighbours = sum(each.region == node.region for each in last)
        if 0 < len(last) < size and neighbours < max(1, listed[node.region] - 1):
            last.append(node)
        else:
            found.append([node])
    return found


class Roll:
    def __init__(self, restart: str, ca_file: str | None, patience_s: float) -> None:
        self.restart = shlex.split(restart)
        self.patience_s = patience_s
        https = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=ca_file))
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), https)

    def metrics(self, url: str) -> str:
        try:
            with self.opener.open(f"{url.rstrip('/')}/metrics", timeout=10) as answer:
                return str(answer.read().decode())
        except (OSError, ValueError, http.client.HTTPException) as error:
            raise Failure(f"{url} does not answer: {error}") from error

    def identify(self, url: str) -> Node:
        metrics = self.metrics(url)
        info = re.search(rf'^tamberlane_node_info{{node="(\w[\w.-]*)".*role="({"|".join(ROLES)})"', metrics, re.M)
        if not info:
            raise Failure(f"{url} is no node's http_port")
        region = re.search(r'[{,]region="([^"]*)"', info[0])
        return Node(
            url, info[1], info[2], region[1] if region else "", any(values(metrics, "tamberlane_ledger_leader"))
        )

    def obstacle(self, node: Node, old_start: list[float] | None) -> str | None:
        try:
            metrics = self.metrics(node.url)
        except Failure:
            return f"{node.name} does not answer"
        if values(metrics, "process_start_time_seconds") == old_start:
            return f"{node.name} has not restarted"
        failing = re.findall(r'^tamberlane_ready{check="(.*)"} 0', metrics, re.MULTILINE)
        if failing and not (failing == ["bids"] and any(values(metrics, "tamberlane_bidder_drained"))):
            return f"{node.name} is not ready: {', '.join(failing)}"
        if lacking := sum(values(metrics, "tamberlane_ledger_lacking_bytes")):
            return f"{node.name} is not whole" + (f": {lacking / 1e6:,.0f} MB to fetch" if lacking >= 1e6 else "")
        return f"{node.name} has wins in its spool" if any(values(metrics, "tamberlane_bidder_spool_bytes")) else None

    def settle(self, nodes: list[Node], old_starts: dict[Node, list[float]]) -> None:
        """A refill may take hours, so patience runs out only while no new obstacle is seen."""
        seen: set[str] = set()
        limit = 0.0
        while obstacle := next(filter(None, (self.obstacle(node, old_starts.get(node)) for node in nodes)), None):
            if obstacle not in seen:
                print(f"  waiting: {obstacle}", flush=True)
                seen.add(obstacle)
                limit = time.monotonic() + self.patience_s
            elif time.monotonic() > limit:
                raise Failure(obstacle)
            time.sleep(LOOK_S)

    def restart_one(self, node: Node) -> None:
        argv = [word.format(host=urlsplit(node.url).hostname, name=node.name, role=node.role) for word in self.restart]
        if status := subprocess.run(argv, stdin=subprocess.DEVNULL).returncode:
            raise Failure(f"`{shlex.join(argv)}` exited {status}")

    def run(self, urls: list[str], bidders: int, backwards: bool) -> None:
        # Leaders go last, so that each shard moves once.
        nodes = sorted(
            map(self.identify, dict.fromkeys(urls)),
            key=lambda node: (ROLES.index(node.role) * (-1 if backwards else 1), node.leads, node.name),
        )
        backbone = [node for node in nodes if node.role in ("ledger", "broker")]
        for role, group in groupby(nodes, lambda node: node.role):
            peers = list(group)
            for batch in batches(peers, bidders) if role == "bidder" else [[node] for node in peers]:
                print(f"Restarting {', '.join(node.name for node in batch)}", flush=True)
                self.settle(list(dict.fromkeys(backbone + peers)), {})
                starts = {node: values(self.metrics(node.url), "process_start_time_seconds") for node in batch}
                with ThreadPoolExecutor(len(batch)) as pool:
                    list(pool.map(self.restart_one, batch))
                self.settle(batch, starts)
        self.settle(nodes, {})
        print(f"Restarted {len(nodes)} nodes.")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, fromfile_prefix_chars="@"
    )
    parser.add_argument("urls", nargs="+", metavar="URL")
    parser.add_argument("--restart", required=True, metavar="COMMAND", help="may have {host}, {name} and {role}")
    parser.add_argument("--ca-file", help="the authority of the ledger nodes' admin_https")
    parser.add_argument("--bidders", type=int, default=1, metavar="N", help="how many at a time (default: 1)")
    parser.add_argument("--patience", type=float, default=600, metavar="SECONDS", help="default: 600")
    parser.add_argument("--backwards", action="store_true", help="bidders first, to go back to an earlier release")
    options = parser.parse_args()
    if options.bidders < 1:
        parser.error("--bidders must be at least 1")
    try:
        options.restart.format(host="", name="", role="")
    except (LookupError, ValueError):
        parser.error("--restart may have only {host}, {name} and {role} in braces")
    try:
        roll = Roll(options.restart, options.ca_file, options.patience)
        roll.run([url.strip() for url in options.urls if url.strip()], options.bidders, options.backwards)
    except (Failure, OSError) as failure:
        sys.exit(f"roll: stopped, as {failure}")


if __name__ == "__main__":
    main()
