"""Keeps the headers of every packet that a machine's bidders exchange on their bid ports, and reads them back."""

import json
import os
import re
import shutil
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from machine import Machine
from sampling import times

HAS_PAYLOAD = "ip[2:2] > 20 + (tcp[12] >> 4) * 4"
# Loopback shows each packet twice, and tcpdump would copy both to keep one.
ONCE = "not (outbound and ifindex 1)"
# A lookup reads only the files of its time, and a full disk costs only the oldest.
SECONDS_PER_FILE = 2
SPARE_BYTES = 1 << 30
FILE_HEADER_BYTES = 24
# A packet's time, and past the link's header its IPv4 and TCP headers, without options.
HEADERS = struct.Struct("!2xH8x4s4sHHIIB7x")
RECORD = struct.Struct(f"=II8x20x{HEADERS.size}s")
SNAP_BYTES = 20 + HEADERS.size


class Packet(NamedTuple):
    micros: int
    # The client's address and port, and the bidder's port.
    connection: tuple[bytes, int, int]
    is_inbound: bool
    sequence: int
    size: int
    ack: int

    @property
    def end(self) -> int:
        return (self.sequence + self.size) % 2**32


class Capture:
    def __init__(self, folder: Path, ports: range):
        self.folder = folder
        self.ports = ports
        self.deleted = 0

    @staticmethod
    def of(machine: Machine) -> "Capture":
        ports = [bidder.port for bidder in machine.nodes("bidder")]
        return Capture(machine.data / "packets", range(min(ports), max(ports) + 1))

    def command(self) -> list[str]:
        options = f"-Z root -i any -y LINUX_SLL2 -s {SNAP_BYTES} -B 131072 -G {SECONDS_PER_FILE}".split()
        wanted = f"{ONCE} and ip and tcp portrange {self.ports[0]}-{self.ports[-1]} and {HAS_PAYLOAD}"
        return ["tcpdump", *options, "-w", str(self.folder / "%s.pcap"), wanted]

    def files(self) -> list[Path]:
        return sorted(self.folder.glob("*.pcap"))

    def keep_room(self, ended: threading.Event) -> None:
        while not ended.wait(1):
            while shutil.disk_usage(self.folder).free < SPARE_BYTES and (closed := self.files()[:-1]):
                closed[0].unlink()
                self.deleted += 1

    def spans(self) -> dict[Path, range]:
        """Each file's microseconds, by its packets, since a tcpdump that lags names its files late."""
        firsts = {}
        for file in self.files():
            with file.open("rb") as content:
                for packet in self.parse(content.read(FILE_HEADER_BYTES + RECORD.size)):
                    firsts[file] = packet.micros
        return {file: range(first, end) for (file, first), end in zip(firsts.items(), [*firsts.values(), 2**62][1:])}

    def read(self, filters: dict[Path, str]) -> Iterator[Packet]:
        """The packets of each file that pass its filter. A file that a loss of power cut short gives what it has."""

        def select(file: Path) -> bytes:
            command = ["tcpdump", "-Z", "root", "-r", str(file), "-w", "-", filters[file]]
            run = subprocess.run(command, capture_output=True)
            if run.returncode:
                print(f"{file}: {run.stderr.decode()}")
            return run.stdout

        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as readers:
            for content in readers.map(select, sorted(filters)):
                yield from self.parse(content)

    def parse(self, content: bytes) -> Iterator[Packet]:
        records = content[FILE_HEADER_BYTES:]
        for seconds, micros, headers in RECORD.iter_unpack(records[: len(records) // RECORD.size * RECORD.size]):
            total, source, destination, from_port, to_port, sequence, ack, offset = HEADERS.unpack(headers)
            is_inbound = to_port in self.ports
            connection = (source, from_port, to_port) if is_inbound else (destination, to_port, from_port)
            yield Packet(
                seconds * 10**6 + micros, connection, is_inbound, sequence, total - 20 - (offset >> 4) * 4, ack
            )


@contextmanager
def capturing(machine: Machine) -> Iterator[None]:
    """Does nothing without tcpdump. Leaves what the capture cost and lost in capture.json."""
    if not machine.nodes("bidder") or not shutil.which("tcpdump"):
        yield
        return
    capture = Capture.of(machine)
    capture.folder.mkdir()
    tcpdump, started, ended = machine.start("tcpdump", capture.command()), time.monotonic(), threading.Event()
    threading.Thread(target=capture.keep_room, args=[ended], daemon=True).start()
    yield
    # The kernel hands over its last packets after a second.
    time.sleep(1.2)
    ended.set()
    _, user, kernel = times(Path(f"/proc/{tcpdump.pid}"))
    tcpdump.terminate()
    machine.finish("tcpdump", tcpdump)
    counts = re.findall(
        r"(\d+) packets? (captured|dropped) ?(?:by kernel)?\n", (machine.out / "tcpdump.log").read_text()
    )
    figures = {"cores": (user + kernel) / (time.monotonic() - started), "deleted": capture.deleted}
    (machine.out / "capture.json").write_text(json.dumps(figures | {name: int(count) for count, name in counts}))
