"""The fleet of deploy/kubernetes is founded, probed, signalled and rolled as a container platform does it.

It needs root, for the pods' user.
"""

import gzip
import json
import os
import shutil
import signal
import socket
import struct
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

from lib.check import eventually, require, run, stop_heeding_signals
from lib.fixtures import campaign, request
from lib.kubernetes import SHIPPED, Platform, Pod, args_in
from lib.wire_network import leave_the_machines_network


class Fleet(Platform):
    def __init__(self, scratch: Path) -> None:
        super().__init__(scratch)
        self.pods = [pod for pod in self.pods if pod.role != "bidder" or pod.name.endswith("-0")]
        self.ledgers = [pod for pod in self.pods if pod.role == "ledger"]
        self.broker, _, self.profiles, self.bidder = self.pods[len(self.ledgers) :]
        # The volume itself is its folder, which the pod's user can't close to others.
        self.bidder.args = [*self.bidder.args, "--data-dir", "/var/lib/tamberlane"]
        self.won: set[str] = set()

    def secret(self, name: str) -> str:
        return (self.keys / name).read_text().strip()

    def admin(self, method: str, path: str, body=None) -> bytes:
        headers = {"Authorization": f"Bearer {self.secret('token-on-call')}", "Content-Type": "application/json"}
        answers = []
        attempt = (
            lambda: answers.append(self.ledgers[0].call(method, path, body, headers)) or answers[-1][0] // 100 == 2
        )
        require(eventually(attempt, 60), f"{method} {path} got {answers[-1]}")
        return answers[-1][1]

    def ask(self) -> tuple[int, bytes]:
        body = gzip.compress(json.dumps(request("c", tmax=5000)).encode())
        path = f"/bid/default?key={self.secret('exchange-default')}"
        return self.bidder.call("POST", path, body, {"Content-Encoding": "gzip"}, "bid")

    def win(self, count: int = 3) -> None:
        for _ in range(count):
            body = eventually(lambda: (answer := self.ask())[0] == 200 and answer[1], 60)
            require(body, f"no bid came: {self.ask()}")
            bid = json.loads(body)["seatbid"][0]["bid"][0]
            url = urlsplit(bid["burl"].replace("${AUCTION_PRICE}", "1"))
            saved = eventually(lambda: self.bidder.call("GET", f"{url.path}?{url.query}", port="bid")[0] == 204, 60)
            require(saved, "a win was not saved")
            self.won.add(bid["id"])

    def found(self) -> None:
        for pod in self.ledgers:
            self.launch(pod, args_in((SHIPPED / "found.yaml").read_text()))
        for pod in self.ledgers:
            require(pod.process.wait(180) == 0, f"`ledger init` failed: {self.log(pod)[-400:]}")
        for pod in self.pods:
            self.launch(pod)
        for pod in self.pods:
            self.await_probe(pod, pod.probes["startup"])
        self.publish()  # Only now does any name resolve.
        for pod in self.pods:
            self.await_probe(pod, pod.probes["readiness"])
            self.await_probe(pod, "/readyz")
        self.admin("PUT", "/v1/campaigns/c", json.dumps(campaign("c")))

    def probe(self, pod: Pod) -> None:
        lines = len(self.log(pod).splitlines())
        for _ in range(20):
            require(pod.call("HEAD", pod.probes["liveness"])[0] == 200, f"{pod.name} fails a HEAD")
            for port in pod.ports.values():
                for resets in 0, 1:
                    with socket.create_connection((pod.address, port), 15) as probe:
                        probe.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", resets, 0))
        said = self.log(pod).splitlines()[lines:]
        require(len(said) < 20, f"probes fill the log of {pod.name}: {said[:3]}")

    def requires_nothing_of_tmp(self, pod: Pod, *libraries: str) -> None:
        maps = Path(f"/proc/{pod.pid()}/maps").read_text()
        require(all(library in maps for library in libraries), f"{pod.name} does without one of {libraries}")

    def download_as_nginx_does(self) -> None:
        """In HTTP/1.0, and larger than the pod's /tmp."""
        asked = f"GET /v1/campaigns HTTP/1.0\r\nAuthorization: Bearer {self.secret('token-on-call')}\r\n"
        for number in range(40):
            self.admin("PUT", f"/v1/campaigns/d{number}", json.dumps(campaign(f"d{number}")))
        with self.ledgers[0].connect() as wire:
            wire.sendall(f"{asked}Accept: application/x-ndjson\r\n\r\n".encode())
            answer = wire.makefile("rb").read()
        require(b" 200 " in answer[:15] and answer.count(b'"daily_budget"') == 41, f"the download is {answer[:200]}")

    def replace(self, pod: Pod, number: int, **options: str) -> float:
        status = self.stop(pod, number)
        require(status == 0 or number == signal.SIGKILL, f"{pod.name} exited {status}: {self.log(pod)[-400:]}")
        self.launch(pod, **options)
        self.await_probe(pod, pod.probes["startup"])
        self.publish()
        began = time.monotonic()
        self.await_probe(pod, "/readyz")
        return time.monotonic() - began


def story(fleet: Fleet) -> str:
    fleet.found()
    fleet.win()
    each_role = fleet.ledgers[0], fleet.broker, fleet.profiles, fleet.bidder
    fleet.requires_nothing_of_tmp(fleet.ledgers[0], "native_epoll", "netty_tcnative")
    fleet.download_as_nginx_does()
    limit = b'jvm_memory_max_bytes{area="heap"} '
    heap = float(fleet.broker.call("GET", "/metrics")[1].split(limit)[1].split()[0])
    require(250e6 < heap < 400e6, f"a limit of 512 MiB gave a heap of {heap:.0f} bytes")
    for pod in each_role:
        require("\tat " not in fleet.log(pod), f"{pod.name} logged a stack trace")
        fleet.probe(pod)
        pod.signal(signal.SIGHUP)
        pod.signal(signal.SIGQUIT)

    (fleet.keys / "exchange-default").write_text("another-key-of-the-exchange-0123456789")
    fleet.project()
    fleet.win()

    stops = signal.SIGTERM, signal.SIGINT, signal.SIGKILL
    waits = []
    for pod, number in zip([*fleet.ledgers[:3], *each_role[1:]], [*stops, *stops[:2], signal.SIGTERM]):
        fleet.await_probe(pod, "/readyz")
        waits.append(fleet.replace(pod, number, closed="<&- >&- 2>&-" if pod is fleet.bidder else "<&-"))
        fleet.win()
    streams = [os.readlink(f"/proc/{fleet.bidder.pid()}/fd/{number}") for number in range(3)]
    require(all(name.endswith("/dev/null") for name in streams), f"closed streams became {streams}")

    wins = [json.loads(line) for line in fleet.admin("GET", "/v1/wins").splitlines()]
    require({win["bid_id"] for win in wins if "bid_id" in win} == fleet.won, "the ledger has other wins")
    volume = fleet.volume(fleet.bidder)
    require(not any(file.stat().st_mode & 0o007 for file in volume.iterdir()), "others can open a bidder's files")
    return f"{len(fleet.won)} wins kept; a pod at a new address was ready within {max(waits):.1f} s of its name"


def check() -> str:
    scratch = Path(tempfile.mkdtemp(prefix="tamberlane-pods-")).resolve()
    fleet = Fleet(scratch)
    try:
        return story(fleet)
    finally:
        stop_heeding_signals()
        fleet.destroy()
        if not os.environ.get("KEEP"):
            shutil.rmtree(scratch, ignore_errors=True)


if __name__ == "__main__":
    leave_the_machines_network()
    run(check)
