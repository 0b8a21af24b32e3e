"""An exchange, a load balancer and bidders, each in a network namespace of this process's own making.

    exchange ---- balancer ---- near bidders
                         \\~~~~~ far bidder, 80 ms there and back
"""

import ctypes
import fcntl
import multiprocessing
import os
import queue
import re
import select
import struct
import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from lib.check import child, eventually, require
from lib.cluster import Cluster, Node, local_cluster
from lib.wire import Wire, port_of

BALANCER, NEAR, FAR = "10.1.0.1", "10.2.0.2", "10.3.0.2"
MIRRORED = "10.9.0.2"
BIDS, NOTICES = 8080, 8081
FAR_ROUND_TRIP_S = 0.08
SHIPPED = Path("deploy/load-balancer")
TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001
LIBC = ctypes.CDLL(None)


def leave_the_machines_network() -> None:
    """Starts this script again in a new namespace, which holds the bidders."""
    if "--unshared" not in sys.argv:
        user = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.execvp("unshare", ["unshare", "--net", *user, sys.executable, "-B", *sys.argv, "--unshared"])
    require(not subprocess.check_output(["ip", "-o", "link", "show", "up"]).strip(), "this namespace is not new")


def enter(pid: int) -> list[str]:
    return ["nsenter", "--net", "--target", str(pid)]


def shell(pid: int, script: str) -> str:
    return subprocess.check_output([*enter(pid), "sh", "-ec", script], text=True)


@contextmanager
def inside(pid: int) -> Iterator[None]:
    with open("/proc/thread-self/ns/net") as home, open(f"/proc/{pid}/ns/net") as there:
        require(LIBC.setns(there.fileno(), 0) == 0, "setns failed")
        try:
            yield
        finally:
            LIBC.setns(home.fileno(), 0)


@contextmanager
def namespace() -> Iterator[int]:
    with child("unshare", "--net", "sleep", "1800") as holder:
        own = os.readlink("/proc/self/ns/net")
        require(eventually(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own, 10, 0.01), "no new namespace")
        yield holder.pid


def tunnel(pid: int, name: str) -> int:
    with inside(pid):
        device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN_WITHOUT_HEADERS))
    return device


def delay(source: int, sink: int) -> None:
    packets: queue.SimpleQueue = queue.SimpleQueue()

    def take() -> None:
        while packet := os.read(source, 65536):
            packets.put((time.monotonic() + FAR_ROUND_TRIP_S / 2, packet))

    def give() -> None:
        for due, packet in iter(packets.get, None):
            time.sleep(max(0, due - time.monotonic()))
            os.write(sink, packet)

    for work in (take, give):
        threading.Thread(target=work, daemon=True).start()


def mirror(device: int, one_way_s: float, parent: int) -> None:
    """Returns each packet a little later, with its addresses swapped."""
    on_the_way = deque()
    while os.getppid() == parent:
        wait_s = max(0, on_the_way[0][0] - time.monotonic()) if on_the_way else 0.2
        if select.select([device], [], [], wait_s)[0] and (packet := os.read(device, 2048))[0] >> 4 == 4:
            on_the_way.append((time.monotonic() + one_way_s, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while on_the_way and on_the_way[0][0] <= time.monotonic():
            os.write(device, on_the_way.popleft()[1])


def lay_mirror(round_trip_s: float) -> None:
    """Makes MIRRORED an address of this namespace itself, at a distance."""
    here = os.getpid()
    device = tunnel(here, "far")
    shell(here, "ip link set lo up; ip address add 10.9.0.1/24 dev far; ip link set far up txqueuelen 10000")
    multiprocessing.get_context("fork").Process(
        target=mirror, args=(device, round_trip_s / 2, here), daemon=True
    ).start()


@dataclass
class Network:
    cluster: Cluster
    exchange: int
    balancer: int

    def dial(self, port: int) -> Wire:
        with inside(self.exchange):
            return Wire(port, self.cluster.bidders[0].bid_url.startswith("https"), 10, host=BALANCER)

    def targets(self, port: int) -> set[int]:
        """The bid ports to which the rules now send new connections."""
        rules = shell(self.balancer, "nft list ruleset")
        line = "".join(re.findall(rf"tcp dport {port} dnat.*", rules))
        return set(map(int, re.findall(r" \. (\d+)", line)))

    def await_targets(self, port: int, *bidders: Node) -> None:
        wanted = {port_of(each.bid_url) for each in bidders}
        require(eventually(lambda: self.targets(port) == wanted, 30), f"port {port} leads to {self.targets(port)}")

    @contextmanager
    def steering(self, near: Sequence[Node], far: Sequence[Node]) -> Iterator[subprocess.Popen]:
        def listed(host: str, nodes: Sequence[Node]) -> str:
            entry = '{{host = "{}", bid_port = {}, http_port = {}}}'
            return ", ".join(entry.format(host, port_of(each.bid_url), port_of(each.url)) for each in nodes)

        file = self.cluster.scratch / "steer.toml"
        addresses = f'bids = "{BALANCER}:{BIDS}"\nnotices = "{BALANCER}:{NOTICES}"\n'
        file.write_text(f"{addresses}near = [{listed(NEAR, near)}]\nfar = [{listed(FAR, far)}]\n")
        with child(*enter(self.balancer), sys.executable, SHIPPED / "steer.py", file) as process:
            self.await_targets(BIDS, *near)
            yield process


@contextmanager
def network(bidders: int, settings: str = "", options: Sequence[str] = ()) -> Iterator[Network]:
    """`settings` are lines for the fleet file's `bidders`."""
    here = os.getpid()
    with ExitStack() as stack:
        exchange, balancer = stack.enter_context(namespace()), stack.enter_context(namespace())
        ends = tunnel(here, "far"), tunnel(balancer, "far")
        shell(here, f"ip link add near type veth peer name near netns {balancer}")
        shell(balancer, f"ip link add outside type veth peer name outside netns {exchange}")
        for pid, addresses in {
            here: {"near": NEAR, "far": FAR},
            balancer: {"near": "10.2.0.1", "far": "10.3.0.1", "outside": BALANCER},
            exchange: {"outside": "10.1.0.2"},
        }.items():
            shell(pid, "ip link set lo up")
            for link, address in addresses.items():
                shell(pid, f"ip addr add {address}/24 dev {link}; ip link set {link} up")
        delay(*ends)
        delay(*reversed(ends))
        # The table's size belongs to the whole machine.
        shell(balancer, f"grep -vE 'conntrack_(max|buckets)' {SHIPPED}/sysctl.conf | sysctl -q -p -")

        shape = ["--ledgers", "1", "--bidder-threads", "1", *options]
        cluster = stack.enter_context(local_cluster(1, bidders, "0", 900, shape))
        fleet = cluster.dir / "fleet.yaml"
        fleet.write_text(fleet.read_text().replace("\nbidders:\n", f"\nbidders:\n  listen: 0.0.0.0\n  {settings}\n"))
        cluster.kill(*cluster.bidders)
        for each in cluster.bidders:
            cluster.start(each)
        yield Network(cluster, exchange, balancer)
