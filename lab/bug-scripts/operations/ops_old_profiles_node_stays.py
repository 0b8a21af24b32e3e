# Expected to fail: the profiles node was ready, and after another advertiser's first live audience capped bid
"""A profiles node of 0.4.0-beta.1 that the upgrade has missed does not exit. It stays ready, until the first live
audience stops every capped campaign of its region.

With --control that node is switched like the others. OLD_RELEASES may name a folder with a built checkout `e0de861b`.
"""

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, THIS_RELEASE, fleet_folder
from lib.operations import user
from lib.ops_common import add_profiles, device, release, switch


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1, release=release(fleet, "e0de861b"))
        profiles = add_profiles(fleet)
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.ledgers)
        fleet.create(campaign("capped", frequency_caps=[{"impressions": 3, "per": "24h"}]))
        fleet.stop(*fleet.ledgers)

        others = [node for node in fleet.nodes if node is not profiles]
        switch(fleet, THIS_RELEASE, *(fleet.nodes if CONTROL else others))
        fleet.start(*others)
        fleet.launch(profiles)
        bids = lambda: fleet.ask("capped", **user(device(1)))
        eventually(lambda: not profiles.is_running() or (fleet.is_ready(profiles) and bids()), 40)
        eventually(lambda: not profiles.is_running(), 10)
        if not profiles.is_running():
            return f"the earlier profiles node exited {profiles.process.poll()}"
        if not fleet.is_ready(profiles):
            return "the earlier profiles node is not ready, so the upgrade shows that it was missed"

        fleet.api("PUT", "/v1/audiences/visitors", {"advertiser": "other", "member_ttl": "1d"})
        eventually(lambda: False, 5)
        goes_on = eventually(bids, 15)
        seen = (
            "the profiles node was ready, and after another advertiser's first live audience capped bids"
            f" {'go on' if goes_on else 'have stopped'}"
        )
        require(goes_on, f"{seen}: {fleet.client.call('GET', profiles.url + '/readyz').text}")
        return seen


run(check)
