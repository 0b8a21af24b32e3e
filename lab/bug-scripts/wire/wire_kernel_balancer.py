"""The shipped load balancer loses no win of a sender that never retries, and follows the bidders' readiness.

Two bidders are near and one is far. With --https they speak TLS.
"""

import os
import signal
import socket
import sys
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

from lib.check import command, eventually, in_parallel, require, run, run_parts
from lib.fixtures import campaign
from lib.wire_network import BIDS, NEAR, NOTICES, SHIPPED, Network, inside, leave_the_machines_network, network, shell
from lib.wire import Wire, bid_request, get_bids, metric, notice_request, on_record, port_of

MAX_AGE_S = 6


def is_open(wire: Wire) -> bool:
    return wire.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == b"\1"


class Pooled:
    """One place in an exchange's pool, which is filled again when its connection has ended."""

    def __init__(self, net: Network, port: int) -> None:
        self.net, self.port, self.wire = net, port, None

    def ask(self, request: bytes) -> int:
        self.wire = self.wire if self.wire and is_open(self.wire) else self.net.dial(self.port)
        answer = self.wire.ask(request)
        if not answer.status or answer.headers.get("connection") == "close":
            self.wire.close()
            self.wire = None
        return answer.status


class Trial:
    def __init__(self, net: Network) -> None:
        self.net, self.cluster = net, net.cluster

    def request(self, tmax: int = 5000) -> bytes:
        return bid_request(self.cluster.bidders[1], "c", tmax=tmax)

    def fresh(self, count: int) -> list[dict]:
        return get_bids(self.cluster.bidders[2], "c", count)

    def require_kept(self, wins: list[dict]) -> None:
        kept = on_record(self.cluster, "c", wins, 30)
        require(kept == len(wins), f"{kept} of {len(wins)} wins are on record")

    def restart(self, *places: int) -> None:
        for place in places:
            require(eventually(lambda: not self.cluster.bidders[place].process.is_running(), 30), "it did not stop")
            self.cluster.start(self.cluster.bidders[place])
        self.net.await_targets(NOTICES, *self.cluster.bidders[:2])
        self.net.await_targets(BIDS, *self.cluster.bidders[:2])

    def leave_behind(self, win: dict) -> None:
        (wire := self.net.dial(NOTICES)).send(notice_request(win))
        wire.close()

    def send_during(self, fault, seconds: int = 3, rate: int = 50) -> tuple[list[dict], list[dict]]:
        """Wins on connections of their own, and as many on 20 that are kept alive. The fault comes after a second."""
        hasty, pooled = self.fresh(rate * seconds), self.fresh(rate * seconds)
        began = time.monotonic() + 0.2

        def send(job: tuple[list[tuple[int, dict]], bool]) -> None:
            place = Pooled(self.net, NOTICES)
            for number, win in job[0]:
                time.sleep(max(0, began + number / rate - time.monotonic()))
                with suppress(OSError):
                    place.ask(notice_request(win)) if job[1] else self.leave_behind(win)

        jobs = [(list(enumerate(pooled))[first::20], True) for first in range(20)]
        jobs += [([each], False) for each in enumerate(hasty)]
        (timer := threading.Timer(1.2, fault)).start()
        in_parallel(send, jobs, 300)
        timer.join()
        return hasty, pooled

    def senders_that_leave(self) -> None:
        wins = self.fresh(120)
        for first in range(0, len(wins), 4):
            (wire := self.net.dial(BIDS if first % 8 else NOTICES)).ask(self.request())
            wire.send(b"".join(map(notice_request, wins[first : first + 4])))
            [wire.reset, wire.close, lambda: socket.socket.shutdown(wire.socket, socket.SHUT_WR)][first % 3]()
        self.require_kept(wins)

    def blank_lines_after_bodies(self) -> None:
        wire = self.net.dial(BIDS)
        require(wire.ask(self.request() + b"\r\n").status == 200, "no bid")
        time.sleep(1.2)
        require(wire.ask(self.request(tmax=1000)).status == 200, "a request was taken to be as old as a blank line")

    def a_stamp_passes(self) -> None:
        for age_ms, status in (0, 200), (6000, 204):
            stamp = f"Tamberlane-Received: {time.time() * 1000 - age_ms:.0f}\r\n"
            answer = self.net.dial(BIDS).ask(bid_request(self.cluster.bidders[0], "c", stamp, tmax=5000))
            require(answer.status == status, f"a request of {age_ms} ms ago got {answer.status}")

    def nothing_else_is_forwarded(self) -> None:
        shell(self.net.exchange, "ip route add default via 10.1.0.1")
        shell(os.getpid(), "ip route add default via 10.2.0.1")
        with inside(self.net.exchange), socket.socket() as probe:
            probe.settimeout(0.5)
            require(probe.connect_ex((NEAR, port_of(self.cluster.bidders[0].url))), "a status port is in reach")

    def a_drain(self) -> None:
        hasty, pooled = self.send_during(lambda: self.cluster.bidders[0].signal(signal.SIGTERM))
        self.restart(0)
        self.require_kept(hasty + pooled)

    def a_dead_bidder_that_the_rules_still_name(self, steering) -> None:
        wins = self.fresh(6)
        steering.send_signal(signal.SIGSTOP)
        try:
            self.cluster.kill(self.cluster.bidders[0])
            for win in wins:
                self.leave_behind(win)
        finally:
            steering.send_signal(signal.SIGCONT)
        self.require_kept(wins)

    def a_restarted_bidder_gets_its_share(self) -> None:
        self.net.await_targets(BIDS, self.cluster.bidders[1])
        pool, statuses, stop = [Pooled(self.net, BIDS) for _ in range(20)], Counter(), threading.Event()

        def load() -> None:
            while not stop.wait(0.1):
                statuses.update(place.ask(self.request()) for place in pool)

        def share() -> float:
            held = [metric(self.cluster, each, "connections") for each in self.cluster.bidders[:2]]
            return held[0] / max(sum(held), 1)

        (loader := threading.Thread(target=load)).start()
        try:
            self.restart(0)
            require(eventually(lambda: share() >= 0.4, 5 * MAX_AGE_S), f"it has {share():.0%} of the connections")
        finally:
            stop.set()
            loader.join()
        require(statuses.keys() <= {200, 204}, f"the answers were {statuses}")

    def a_region_with_no_bidder(self) -> None:
        wins = self.fresh(10)
        self.cluster.kill(*self.cluster.bidders[:2])
        for port in BIDS, NOTICES:
            self.net.await_targets(port, self.cluster.bidders[2])
        in_parallel(self.leave_behind, wins)
        self.require_kept(wins)
        statuses = [self.net.dial(BIDS).ask(self.request(tmax)).status for tmax in (80, 80, 80, 5000)]
        require(statuses == [204, 204, 204, 200], f"a bidder that is 80 ms away answered {statuses}")
        self.restart(0, 1)

    def a_region_with_no_ready_bidder(self) -> None:
        wins, (broker,) = self.fresh(10), [each for each in self.cluster.nodes if each.role == "broker"]
        unready = lambda bidder: self.cluster.client.call("GET", bidder.url + "/readyz/bids").status == 503
        (wire := self.net.dial(BIDS)).ask(self.request())
        self.cluster.kill(broker)
        require(eventually(lambda: all(map(unready, self.cluster.bidders)), 30), "a bidder stayed ready")
        sent_away = lambda: wire.ask(self.request()).headers.get("connection") == "close"
        require(eventually(sent_away, 30), "an unready bidder kept its connection")
        require(self.net.dial(BIDS).ask(self.request()).status == 204, "a request got no 204")
        in_parallel(self.leave_behind, wins)
        self.cluster.start(broker)
        self.require_kept(wins)

    def flushed_rules_come_back(self) -> None:
        shell(self.net.balancer, "nft flush ruleset")
        self.net.await_targets(BIDS, *self.cluster.bidders[:2])


def wrong_files_are_refused(file: Path) -> None:
    example = (SHIPPED / "steer.example.toml").read_text()
    check_file = lambda: command(sys.executable, SHIPPED / "steer.py", "--check", file, must_succeed=False)
    file.write_text(example)
    require(check_file().returncode == 0, "the example is refused")
    host = "bidder-1.us-west.example.com"
    faults = [
        (host, each) for each in ("10.0.0.1:80", "http://b", "2001:db8::1", "127.0.0.1", host.replace("we", "ea"))
    ]
    for right, wrong in [*faults, ("192.0.2.10", "0.0.0.0"), ("far =", "afar ="), ("9103", "true")]:
        file.write_text(example.replace(right, wrong))
        require(check_file().stderr.startswith(f"{file}: "), f"{wrong} gets no plain refusal")


def check() -> str:
    leave_the_machines_network()
    https = ["--https"] if "--https" in sys.argv else []
    with network(3, f"max_connection_age: {MAX_AGE_S}s", https) as net, ExitStack() as stack:
        net.cluster.create([campaign("c")])
        for bidder in net.cluster.bidders:
            get_bids(bidder, "c", 20)
        trial = Trial(net)
        start_steering = lambda: stack.enter_context(net.steering(net.cluster.bidders[:2], net.cluster.bidders[2:]))

        def steering_restarts() -> None:
            hasty, pooled = trial.send_during(lambda: (stack.close(), start_steering()))
            trial.require_kept(hasty + pooled)

        steering = start_steering()
        return run_parts(
            {
                "wrong files": lambda: wrong_files_are_refused(net.cluster.scratch / "wrong.toml"),
                "blank lines after bodies": trial.blank_lines_after_bodies,
                "a proxy's stamp": trial.a_stamp_passes,
                "senders that leave": trial.senders_that_leave,
                "nothing else is forwarded": trial.nothing_else_is_forwarded,
                "a drain": trial.a_drain,
                "a dead bidder": lambda: trial.a_dead_bidder_that_the_rules_still_name(steering),
                "its share after a restart": trial.a_restarted_bidder_gets_its_share,
                "a region with no bidder": trial.a_region_with_no_bidder,
                "a region with no ready bidder": trial.a_region_with_no_ready_bidder,
                "flushed rules": trial.flushed_rules_come_back,
                "a restart of the steering": steering_restarts,
            }
        )


if __name__ == "__main__":
    run(check)
