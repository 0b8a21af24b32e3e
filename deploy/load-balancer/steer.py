#!/usr/bin/env python3
"""Keeps nftables rules in step with the bidders' readiness and load, for the kernel to balance a region's connections.

It never touches a connection. While it is stopped, the kernel goes on with the last rules. See docs/load-balancing.md.
"""

import argparse
import asyncio
import ipaddress
import math
import random
import re
import socket
import sys
import tomllib
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from subprocess import DEVNULL, PIPE
from urllib.parse import urlsplit

# Well within the second for which a stopping bidder still accepts connections.
NEAR_GAP_S, NEAR_PATIENCE_S = 0.2, 0.5
FAR_GAP_S, FAR_PATIENCE_S = 0.5, 1.5
TABLE_CHECK_S = 1.0

# A bidder's weight is its spare time, in thousandths. The best has this many places in each round of new connections.
MOST_WEIGHT, MOST_PLACES = 1000, 10
# Among nearly full bidders a ratio of weights is mostly noise, so a shortfall is set against this much at least.
LEAST_SCALE = 200
# A bidder is full below the first weight. It gives up connections while the others' mean is higher by the second.
FULL_BELOW, ROOM = 200, 60
# The load is even for a bidder whose weight is this near the best.
EVEN_WITHIN = 100

# Where new connections go: the first of these that has a bidder. Each is a check, and whether the bidder is far.
BID_CHOICES = (("bids", False), ("alive", False), ("alive", True))
NOTICE_CHOICES = tuple((check, far) for check in ("ledger", "notices", "alive") for far in (False, True))

Ip = ipaddress.IPv4Address | ipaddress.IPv6Address
HOST_NAME = re.compile(r"([\w-]{1,63}\.)*[\w-]{1,63}\.?", re.ASCII)

# The chains stay hooked through a reload, so that no packet meets the policy without the rules.
RULES = """\
table inet tamberlane
flush table inet tamberlane
table inet tamberlane {{
    chain steer {{
        type nat hook prerouting priority dstnat;
        {ip} daddr {bids.host} tcp dport {bids.port} {bid_targets}
        {ip} daddr {notices.host} tcp dport {notices.port} {notice_targets}
    }}
    chain forward {{
        type filter hook forward priority filter; policy drop;
        # A dead bidder refuses a connection. Without that refusal the sender's kernel tries again, and gets another.
        ct original {ip} daddr {notices.host} meta l4proto tcp ct original proto-dst {notices.port} \
            ct direction reply tcp flags & rst == rst ct status & assured == 0 drop
        ct status dnat accept
    }}
    chain back {{
        type nat hook postrouting priority srcnat;
        # Answers must return this way, also from another region.
        ct status dnat masquerade
    }}
}}
"""


@dataclass(frozen=True)
class Address:
    host: Ip
    port: int


@dataclass
class Bidder:
    host: str
    bid_port: int
    http_port: int
    far: bool
    ip: str = ""
    passed: set[str] = field(default_factory=set)
    weight: int | None = None
    neighbours: list["Bidder"] = field(default_factory=list, repr=False, compare=False)
    asked: bool = False


@dataclass(frozen=True)
class Region:
    bids: Address
    notices: Address
    bidders: list[Bidder]

    def __post_init__(self) -> None:
        near = [each for each in self.bidders if not each.far]
        for bidder in near:
            bidder.neighbours = [each for each in near if each is not bidder]


def read_region(file: Path) -> Region:
    settings = tomllib.loads(file.read_text(encoding="utf-8"))
    allow(settings, "bids", "notices", "bid_port", "http_port", "near", "far")
    bids, notices = read_address(settings, "bids"), read_address(settings, "notices")
    if bids.host.version != notices.host.version:
        raise ValueError("bids and notices must both be IPv4 or both be IPv6")
    bidders = [
        read_bidder(entry, settings, bids.host.version, far=place == "far")
        for place in ("near", "far")
        for entry in read_list(settings, place)
    ]
    if all(bidder.far for bidder in bidders):
        raise ValueError("near must list a bidder")
    for (host, port), count in Counter((each.host, each.bid_port) for each in bidders).items():
        if count > 1:
            raise ValueError(f"{host}:{port} is listed twice")
    return Region(bids, notices, bidders)


def allow(table: dict[str, object], *names: str) -> None:
    for name in table.keys() - names:
        raise ValueError(f"{name} is not one of {', '.join(names)}")


def read_list(settings: dict[str, object], name: str) -> list[object]:
    entries = settings.get(name, [])
    if not isinstance(entries, list):
        raise ValueError(f"{name} must be a list")
    return entries


def read_address(settings: dict[str, object], name: str) -> Address:
    try:
        parts = urlsplit(f"//{settings.get(name)}")
        address = Address(ipaddress.ip_address(parts.hostname or ""), read_port({name: parts.port}, name))
    except ValueError:
        raise ValueError(f"{name} must be an IP address and a port, such as 192.0.2.10:443") from None
    require_routed(address.host)
    return address


def require_routed(ip: Ip) -> None:
    if ip.is_loopback or ip.is_unspecified:
        raise ValueError(f"{ip} is not an address that other machines can use")


def read_port(table: dict[str, object], name: str) -> int:
    port = table.get(name)
    if type(port) is not int or not 0 < port < 65536:
        raise ValueError(f"{name} must be a port")
    return port


def read_bidder(entry: object, settings: dict[str, object], ip_version: int, far: bool) -> Bidder:
    own = entry if isinstance(entry, dict) else {"host": entry}
    allow(own, "host", "bid_port", "http_port")
    host = own.get("host")
    if not isinstance(host, str):
        raise ValueError(f"{entry!r} names no host")
    try:
        ip = ipaddress.ip_address(host)
    except ValueError:
        if not HOST_NAME.fullmatch(host):
            raise ValueError(f"{host!r} must be a host's name or address alone") from None
    else:
        require_routed(ip)
        if ip.version != ip_version:
            raise ValueError(f"{host} must be IPv{ip_version}, as bids is")
    return Bidder(host, read_port(settings | own, "bid_port"), read_port(settings | own, "http_port"), far)


class Name:
    """Looks a host up on a thread of its own, since that can take many seconds. Its last address stays meanwhile."""

    def __init__(self, host: str, family: socket.AddressFamily) -> None:
        self.host, self.family = host, family
        self.ip = self.problem = ""
        self.thread = ThreadPoolExecutor(1)
        self.look_up = asyncio.wrap_future(self.thread.submit(self.resolve))

    def refresh(self) -> None:
        if self.look_up.done():
            self.look_up = asyncio.wrap_future(self.thread.submit(self.resolve))

    def resolve(self) -> None:
        try:
            self.ip, self.problem = str(socket.getaddrinfo(self.host, None, self.family)[0][4][0]), ""
        except (OSError, ValueError) as problem:
            if str(problem) != self.problem:
                log(f"{self.host} can't be looked up: {problem}")
            self.problem = str(problem)


async def watch(bidder: Bidder, family: socket.AddressFamily, changed: asyncio.Event) -> None:
    gap_s, patience_s = (FAR_GAP_S, FAR_PATIENCE_S) if bidder.far else (NEAR_GAP_S, NEAR_PATIENCE_S)
    link: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None
    name = Name(bidder.host, family)
    await name.look_up
    while True:
        ip = bidder.ip if link else name.ip
        try:
            if not ip:
                raise ConnectionError("it has no address")
            async with asyncio.timeout(patience_s):
                link = link or await asyncio.open_connection(ip, bidder.http_port)
                passed, bidder.weight = await ask(*link, advice_for(bidder))
        except (OSError, EOFError, ValueError, asyncio.LimitOverrunError):
            if link:
                link[1].close()
            link, passed, bidder.weight = None, set(), None
            name.refresh()
        if (ip, passed) != (bidder.ip, bidder.passed) or not bidder.asked:
            bidder.ip, bidder.passed, bidder.asked = ip, passed, True
            log(f"{bidder.host}:{bidder.bid_port} passes: {', '.join(sorted(passed)) or 'nothing'}")
            changed.set()
        await asyncio.sleep(gap_s)


def advice_for(bidder: Bidder) -> int | None:
    """The percentage of its connections to give up each second. With 0 they age slowly, and with None as usual."""
    others = [each.weight for each in bidder.neighbours if each.weight and "bids" in each.passed]
    if not others or not bidder.weight:
        return None
    gap = sum(others) / len(others) - bidder.weight
    if bidder.weight < FULL_BELOW and gap >= ROOM:
        return round(100 * gap / MOST_WEIGHT)
    return 0 if max(others) - bidder.weight <= EVEN_WITHIN else None


async def ask(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, advice: int | None
) -> tuple[set[str], int | None]:
    """The checks that pass, with `alive` if this is a bidder that is not about to stop, and any weight."""
    header = "" if advice is None else f"Tamberlane-Give-Up-Percent: {advice}\r\n"
    writer.write(f"GET /readyz HTTP/1.1\r\nHost: bidder\r\n{header}\r\n".encode())
    head = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").lower()
    body = await reader.readexactly(int(head.partition("\r\ncontent-length:")[2].partition("\r")[0]))
    states = dict(line.split(": ", 1) for line in body.decode().splitlines())
    alive = {"alive"} if states.get("bids", "draining") != "draining" else set()
    weight = re.search(r"\r\nx-load-balancing-endpoint-weight: *([0-9]+)\r", head)
    return alive | {check for check, state in states.items() if state == "ready"}, int(weight[1]) if weight else None


def choose(bidders: Sequence[Bidder], choices: Sequence[tuple[str, bool]]) -> list[Bidder]:
    for check, far in choices:
        if chosen := [each for each in bidders if check in each.passed and each.far == far]:
            return chosen
    # The checks may be what has failed.
    return [each for each in bidders if each.ip and not each.far]


def by_weight(bidders: Sequence[Bidder]) -> list[Bidder]:
    """One round of new connections, with each bidder's places spread over it. One with no weight gets the mean."""
    known = [each.weight for each in bidders if each.weight]
    if not known:
        return list(bidders)
    best, mean = max(known), sum(known) / len(known)
    places = [round(MOST_PLACES * (1 - (best - (each.weight or mean)) / max(best, LEAST_SCALE))) for each in bidders]
    divisor = math.gcd(*places)
    turns = [
        ((turn + (index + 0.5) / len(bidders)) / count, index)
        for index, count in enumerate(places)
        for turn in range(count // divisor)
    ]
    return [bidders[index] for _, index in sorted(turns)]


def rules(region: Region, start: float = 0) -> str:
    """Each round begins at `start`, a share of its length."""
    ip = "ip" if region.bids.host.version == 4 else "ip6"

    def spread(chosen: list[Bidder]) -> str:
        first = int(start * len(chosen))
        chosen = chosen[first:] + chosen[:first]
        targets = ", ".join(f"{place}: {each.ip} . {each.bid_port}" for place, each in enumerate(chosen))
        return f"dnat {ip} to numgen inc mod {len(chosen)} map {{ {targets} }}" if chosen else "drop"

    return RULES.format(
        ip=ip,
        bids=region.bids,
        notices=region.notices,
        bid_targets=spread(by_weight(choose(region.bidders, BID_CHOICES))),
        notice_targets=spread(choose(region.bidders, NOTICE_CHOICES)),
    )


async def nft(*arguments: str, text: str = "") -> bool:
    run = await asyncio.create_subprocess_exec("nft", *arguments, stdin=PIPE, stdout=DEVNULL, stderr=PIPE)
    _, errors = await run.communicate(text.encode())
    if run.returncode:
        log(errors.decode(errors="replace").strip())
    return run.returncode == 0


def knows_enough(region: Region) -> bool:
    """Until then the last run's rules know better. Far bidders matter only if no near one can take everything."""
    near = [each for each in region.bidders if not each.far]
    needed = near if any({"bids", "ledger"} <= each.passed for each in near) else region.bidders
    return all(each.asked for each in needed) and bool(choose(region.bidders, BID_CHOICES))


async def steer(region: Region) -> None:
    family = socket.AF_INET if region.bids.host.version == 4 else socket.AF_INET6
    changed = asyncio.Event()
    async with asyncio.TaskGroup() as watchers:
        for bidder in region.bidders:
            watchers.create_task(watch(bidder, family, changed))
        loaded, has_taken_over = "", False
        while True:
            changed.clear()
            wanted = rules(region)
            has_taken_over = has_taken_over or knows_enough(region)
            # Reloading the machine's firewall may have flushed them.
            if (has_taken_over and wanted != loaded) or not await nft("list", "chain", "inet", "tamberlane", "back"):
                has_taken_over = True
                # A file is one transaction, so no connection meets half of it. Loading one starts the rounds again.
                loaded = wanted if await nft("-f", "-", text=rules(region, random.random())) else ""
            with suppress(TimeoutError):
                await asyncio.wait_for(changed.wait(), TABLE_CHECK_S)


def log(line: str) -> None:
    print(line, file=sys.stderr, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help="the region's addresses and bidders, as in steer.example.toml")
    parser.add_argument("--check", action="store_true", help="only read the file")
    arguments = parser.parse_args()
    try:
        region = read_region(arguments.file)
    except (OSError, ValueError) as problem:
        sys.exit(f"{arguments.file}: {problem}")
    if not arguments.check:
        if not asyncio.run(nft("--check", "-f", "-", text=rules(region))):
            sys.exit("nft refuses the rules; this needs CAP_NET_ADMIN, and a kernel with nftables and NAT")
        asyncio.run(steer(region))


if __name__ == "__main__":
    main()
