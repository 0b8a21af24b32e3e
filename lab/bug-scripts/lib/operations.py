"""What the operator's finds share: a fleet with profiles nodes, and the manual's steps of a restore."""

import time

from lib.check import eventually, in_parallel, require
from lib.fleet import Fleet, Node

TEXT = {"Content-Type": "text/plain"}


def found_with_profiles(fleet: Fleet, **shape) -> Node:
    """Founds a fleet whose region has a profiles node, and returns that node."""
    fleet.lay_out(**shape)
    ports = {"http_port": fleet.free_port(), "link_port": fleet.free_port()}
    profiles = Node("east-profiles-1", "profiles", ports, fleet.release)
    fleet.nodes.append(profiles)
    fleet.settings |= {"profiles": [fleet.entry(profiles)], "user_key_file": "secrets/user-key"}
    fleet.save()
    fleet.cli("config", "keygen", fleet.file)
    in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
    fleet.start(*fleet.nodes)
    return profiles


def restore(fleet: Fleet, backup) -> None:
    """Steps 1 to 6 of docs/ledger.md, which stop no profiles node."""
    fleet.stop_all()
    for node in fleet.ledgers:
        fleet.wipe(node)
    in_parallel(lambda node: fleet.prepare(node, "restore", backup), fleet.ledgers)
    fleet.start(*(node for node in fleet.nodes if not node.is_running()))
    fleet.operate("bidding", "start")


def restart(fleet: Fleet) -> None:
    """The same stop and start, on the nodes' own disks."""
    fleet.stop_all()
    fleet.start(*(node for node in fleet.nodes if not node.is_running()))


def user(name: str) -> dict:
    """A request's fields for a user whose id may be used."""
    return {"device": {"ifa": name, "geo": {"country": "USA"}}}


def upload(fleet: Fleet, audience: str, *users: str, ttl: str = "") -> None:
    path = f"/v1/audiences/{audience}"
    fleet.api("PUT", f"{path}/members" + (f"?ttl={ttl}" if ttl else ""), "\n".join(users).encode(), TEXT)
    require(eventually(lambda: fleet.api("GET", path).json()["ready"], 30), f"{audience} did not come into force")


def bids_of(fleet: Fleet, campaign: str, requests: int = 40, **fields) -> int:
    """How many of some requests, sent over two seconds or more, get a bid."""
    return sum(len(fleet.ask(campaign, **fields)) + (time.sleep(0.05) or 0) for _ in range(requests))
