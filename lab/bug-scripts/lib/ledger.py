"""What the checks of members share: a fleet whose links to ledger nodes pass through `node_routes` to a relay."""

import asyncio
import json
import threading
import time
from contextlib import contextmanager, suppress

from lib.check import eventually, in_parallel, require
from lib.cluster import NDJSON
from lib.fixtures import campaign
from lib.fleet import CONTROL, SMALL_JVM, fleet_folder

__all__ = ["CONTROL", "ledger"]


class Relay:
    """A cut drops all traffic in silence. A connection that has lost any is reset when the cut ends."""

    def __init__(self) -> None:
        self.delay = 0.0  # one way, between ledger nodes
        self.rates: dict[tuple[str, str], float] = {}  # bytes a second, by the dialling node and the kind of port
        self._cuts: set[frozenset[str]] = set()
        self._ports: dict[tuple[str, str, str], int] = {}
        self._loop = asyncio.new_event_loop()
        self._loop.set_exception_handler(lambda *_: None)
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def port(self, source, target, kind: str) -> int:
        key = source.name, target.name, kind
        if key not in self._ports:
            serve = asyncio.start_server(lambda *ends: self._carry(source, target, kind, *ends), "127.0.0.1", 0)
            self._ports[key] = asyncio.run_coroutine_threadsafe(serve, self._loop).result().sockets[0].getsockname()[1]
        return self._ports[key]

    def cut(self, some, others) -> None:
        self._cuts = self._cuts | {frozenset((a.name, b.name)) for a in some for b in others}

    def heal(self, keep=((), ())) -> None:
        """Ends every cut but that between two sets of nodes."""
        self._cuts = {frozenset((a.name, b.name)) for a in keep[0] for b in keep[1]}

    async def _carry(self, source, target, kind, near_in, near_out) -> None:
        pair, writers, lost = frozenset((source.name, target.name)), [near_out], asyncio.Event()

        async def take(reader, queue) -> None:
            with suppress(OSError):
                while data := await reader.read(1024 if (source.name, kind) in self.rates else 1 << 16):
                    await queue.put((time.monotonic() + self.delay * (source.role == "ledger"), data))
            await queue.put((time.monotonic(), b""))

        async def give(queue, writer) -> None:
            with suppress(OSError):
                while (item := await queue.get())[1]:
                    await asyncio.sleep(item[0] - time.monotonic())
                    if rate := self.rates.get((source.name, kind)):
                        await asyncio.sleep(len(item[1]) / rate)
                    if pair in self._cuts:
                        lost.set()
                    if not lost.is_set():
                        writer.write(item[1])
                        await writer.drain()

        async def until_healed() -> None:
            await lost.wait()
            while pair in self._cuts:
                await asyncio.sleep(0.02)

        with suppress(OSError):
            far_in, far_out = await asyncio.open_connection("127.0.0.1", target.ports[kind])
            writers.append(far_out)
            up, down = asyncio.Queue(64), asyncio.Queue(64)
            jobs = take(near_in, up), take(far_in, down), give(up, far_out), give(down, near_out), until_healed()
            tasks = [asyncio.ensure_future(job) for job in jobs]
            await asyncio.wait(tasks[2:], return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                task.cancel()
        for writer in writers:
            writer.close()


class Ledger:
    def __init__(self, fleet, java: str) -> None:
        self.fleet, self.relay, self.listed, self.acknowledged = fleet, Relay(), [], set()
        self.env = {"TAMBERLANE_JAVA_OPTS": f"{SMALL_JVM} {java}"}
        self._began = time.monotonic()

    def say(self, *words) -> None:
        print(f"{time.monotonic() - self._began:6.1f}", *words, flush=True)

    def save(self) -> None:
        fleet = self.fleet
        fleet.settings["ledgers"] = [fleet.entry(node) for node in self.listed]
        fleet.settings["regions"][0]["node_routes"] = {
            source.name: {
                f"127.0.0.1:{target.ports[kind]}": f"127.0.0.1:{self.relay.port(source, target, kind)}"
                for target in self.listed
                for kind in ("link_port", "raft_port")
                if target is not source and (source.role, kind) != ("broker", "raft_port")
            }
            for source in self.listed + fleet.brokers
        }
        fleet.save()

    def new_node(self, launch: bool = True):
        """Lists one more node, and starts it on an empty disk."""
        node = self.fleet.add("ledger", f"east-ledger-{len(self.fleet.ledgers) + 1}")
        node.env = dict(self.env)
        self.listed.append(node)
        self.save()
        if launch:
            self.launch(node)
        return node

    def launch(self, *nodes) -> None:
        for node in nodes:
            self.fleet.launch(node)
        for node in nodes:
            eventually(lambda: not node.is_running() or self.view(node), 60)

    def retire(self, *nodes) -> None:
        """Takes nodes out of the fleet file, and stops them."""
        self.listed = [node for node in self.listed if node not in nodes]
        self.fleet.stop(*nodes)
        self.save()

    def views(self, node) -> list[dict]:
        call = self.fleet.admin("GET", "/v1/ledger/members", at=node)
        return call.json()["shards"] if call.status == 200 else []

    def view(self, node) -> dict:
        return (self.views(node) or [{}])[0]

    def show(self, *nodes) -> None:
        for node in nodes:
            if not node.is_running():
                self.say(node.name, "has exited", node.process and node.process.poll(), self.last_error(node))
            for view in self.views(node) if node.is_running() else []:
                self.say(node.name, *(view[key] for key in ("shard", "term", "leader", "members", "state")))

    def last_error(self, node) -> str:
        lines = self.fleet.log(node).splitlines() if node.process else []
        return next((line[-200:] for line in reversed(lines) if "Exception: " in line), "")

    def agreed_leader(self, nodes):
        views = {(view.get("leader"), view.get("state")) for view in map(self.view, nodes)}
        return next((node for node in nodes if views == {(node.name, "ready")}), None)

    def leader(self, nodes):
        found = eventually(lambda: self.agreed_leader(nodes), 60, 0.2)
        require(found, "set-up: no agreed leader in 60 s")
        return found

    def change(self, *words, at, must_succeed: bool = False, seconds: float = 120):
        words = [getattr(word, "name", word) for word in words]
        result = self.fleet.operate("ledger", *words, at=at, must_succeed=must_succeed, seconds=seconds)
        said = (result.stdout + result.stderr).strip().splitlines()
        self.say("ledger", *words, "exits", result.returncode, said[-1][:700] if said else "")
        return result

    def bill(self, bids, seconds: float = 30) -> int:
        """Sends the notices until they get 204, and counts those that did."""
        deadline = time.monotonic() + seconds

        def deliver(bid) -> bool:
            while time.monotonic() < deadline:
                if self.fleet.notify(bid.notice()) == 204:
                    self.acknowledged.add(bid.id)
                    return True
                time.sleep(0.2)
            return False

        return sum(in_parallel(deliver, bids))

    def missing_wins(self, node) -> int | None:
        """How many acknowledged wins its win log lacks, or None if it does not deliver that."""
        call = self.fleet.admin("GET", "/v1/wins", headers={"Accept": NDJSON}, at=node)
        if call.status != 200:
            return None
        return len(self.acknowledged - {json.loads(line).get("bid_id") for line in call.body.splitlines() if line})

    def files(self, node, pattern: str) -> list:
        return sorted(self.fleet.data(node).glob(f"log/*/{pattern}"))


@contextmanager
def ledger(nodes: int = 3, java: str = "", **settings):
    """A running fleet with one broker, one bidder and the campaign `sale`."""
    with fleet_folder() as fleet:
        made = Ledger(fleet, java)
        fleet.lay_out(ledgers=nodes, **settings)
        made.listed = fleet.ledgers
        for node in made.listed:
            node.env = dict(made.env)
        made.save()
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        fleet.create(campaign("sale"))
        made.say("the fleet runs")
        yield made
