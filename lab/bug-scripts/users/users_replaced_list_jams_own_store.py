"""U13, R37: the replacement of a list by one of the same size must not stop a region's capped campaigns for good.

The profiles node is its own store, and either list takes 60% of its room. It passes if the upload is refused, or capped
bids go on. Until the new list is in force, the old one must be. With --control each list takes 30%.
"""

from lib.check import eventually, in_parallel, require, run
from lib.users import CONTROL, capped, filler, new_id, shop, targeting

IDS = 160_000 if CONTROL else 320_000  # A heap of 96 MB has room for 524,000.


def check() -> str:
    with shop() as s:
        s.lay_out()
        fleet = s.fleet
        s.profiles.env = {"TAMBERLANE_JAVA_OPTS": "-Xmx96m -XX:ActiveProcessorCount=2"}
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        old, new = filler(IDS, "monday"), filler(IDS, "tuesday")
        s.upload("visitors", old)
        fleet.create(targeting("again", "visitors"), capped("other", advertiser="globex"))
        s.bid("again", old[0])
        s.bid("other", new_id())

        answer = s.try_upload("visitors", new)
        if answer.status in (409, 507):
            return f"the upload was refused with {answer.status}"
        require(answer.status == 200, f"set-up: {answer}")
        eventually(lambda: s.audience("visitors")["ready"] or "waits for room" in fleet.log(s.profiles), 60, 1)
        loaded = eventually(lambda: s.audience("visitors")["ready"], 5, 1)
        if loaded and eventually(lambda: s.ask("other", new_id()), 10):
            return "the new list is in force, and the capped campaign bids"
        bids = s.count("other", new_id())
        require(loaded or s.count("again", old[0]), "neither the old list nor the new one is in force")
        said = fleet.client.call("GET", s.profiles.url + "/readyz").text
        fleet.stop(s.profiles)
        fleet.start(s.profiles)
        s.bid("again", new[0])
        require(
            bids,
            f"after a list of {IDS} ids replaced one of as many, another advertiser's capped campaign gets"
            f" {bids} of 40 bids, and /readyz says {said!r}; after a restart the same store holds the new list",
        )
        return "the capped campaign bids"


run(check)
