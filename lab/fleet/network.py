"""A plan's machines as network namespaces on this one, joined by a router that delays and cuts what crosses regions."""

import fcntl
import heapq
import os
import select
import socket
import struct
import subprocess
import threading
import time
from itertools import count

from plan import Plan

TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001
# Large packets keep the router's work small.
MTU = 60000
DESTINATION = slice(16, 20)


class Network:
    """Make it inside a namespace of its own, since each device is made here before it moves to its machine."""

    def __init__(self, plan: Plan):
        self.plan = plan
        self.lost_region = ""
        self.holders: dict[str, subprocess.Popen[bytes]] = {}
        self.devices_by_address: dict[bytes, int] = {}
        self.regions_by_device: dict[int, str] = {}
        regions = plan.regions_by_host()
        addresses = {host: f"10.1.{number // 250}.{number % 250 + 1}" for number, host in enumerate(regions)}
        hosts = plan.folder / "hosts"
        hosts.write_text("127.0.0.1 localhost\n" + "".join(f"{ip} {host}\n" for host, ip in addresses.items()))
        subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
        for host, address in addresses.items():
            device = self.add_machine(host, address)
            self.devices_by_address[socket.inet_aton(address)] = device
            self.regions_by_device[device] = regions[host]
        threading.Thread(target=self.route, daemon=True).start()

    def on(self, host: str) -> list[str]:
        """Put before a command, it runs it on that machine."""
        return ["nsenter", "--net", "--uts", "--target", str(self.holders[host].pid)]

    def add_machine(self, host: str, address: str) -> int:
        holding = ["unshare", "--net", "--uts", "sh", "-c", 'hostname "$0"; echo; exec sleep infinity', host]
        holder = self.holders[host] = subprocess.Popen(holding, stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline()
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"wan", TUN_WITHOUT_HEADERS))
        subprocess.run(["ip", "link", "set", "wan", "netns", str(holder.pid)], check=True)
        up = f"ip link set lo up; ip address add {address}/16 dev wan; ip link set wan mtu {MTU} up"
        subprocess.run([*self.on(host), "sh", "-ec", up], check=True)
        return device

    def route(self) -> None:
        under_way: list[tuple[float, int, int, bytes]] = []
        order = count()
        while True:
            wait = max(0, under_way[0][0] - time.monotonic()) if under_way else None
            for source in select.select(list(self.regions_by_device), [], [], wait)[0]:
                packet = os.read(source, MTU)
                if sink := self.devices_by_address.get(packet[DESTINATION]):
                    ends = self.regions_by_device[source], self.regions_by_device[sink]
                    if ends.count(self.lost_region) != 1:
                        due = time.monotonic() + self.plan.round_trip_seconds(*ends) / 2
                        heapq.heappush(under_way, (due, next(order), sink, packet))
            while under_way and under_way[0][0] <= time.monotonic():
                os.write(*heapq.heappop(under_way)[2:])
