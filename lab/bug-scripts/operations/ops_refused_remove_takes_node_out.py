"""A `ledger remove` that is refused, because a member still refills one shard, has already taken the node out of
another.

Three ledger nodes and two shards, of which the second has 15 MB of wins. The first node loses its disk, and fetches
those wins over a slow link. With --control that node is down instead, so that every shard refuses alike.
"""

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.ledger import CONTROL, ledger
from lib.ops_common import win_log_bytes, win_until


def check() -> str:
    with ledger(3, shards=2) as made:
        fleet = made.fleet
        emptied, staying, leaving = fleet.ledgers

        def campaign_in(shard: int, names: str) -> str:
            for name in names:
                fleet.create(campaign(name))
                before = win_log_bytes(fleet, staying, shard)
                fleet.bill(fleet.bids(name, 1))
                if eventually(lambda: win_log_bytes(fleet, staying, shard) > before, 0.5):
                    return name
            require(False, f"set-up: no campaign is in shard {shard}")

        win_until(fleet, campaign_in(1, "cabdefgh"), lambda: win_log_bytes(fleet, staying, 1) > 15e6)
        # The quickest way to Raft logs that no longer have the old wins, as in any ledger that is not new.
        backup = fleet.backup()
        fleet.kill(*fleet.nodes)
        fleet.restore(backup)
        fleet.operate("bidding", "start")
        in_first_shard = campaign_in(0, "stuvwxyz")

        fleet.kill(emptied)
        if not CONTROL:
            fleet.wipe(emptied)
            made.relay.rates[emptied.name, "link_port"] = 300_000
            fleet.launch(emptied)

            def refills_only_the_second() -> bool:
                views = made.views(staying)
                is_fetching = fleet.metric(emptied, "tamberlane_ledger_lacking_bytes") > 0
                return is_fetching and [view["refilling"] for view in views] == [[], [emptied.name]]

            require(eventually(refills_only_the_second, 60, 0.5), "set-up: the refill was not seen in shard 1 alone")

        members = lambda: [sorted(view["members"]) for view in made.views(staying)]
        before = members()
        result = made.change("remove", leaving, at=staying)
        require(result.returncode != 0, "set-up: the removal was not refused")
        made.relay.rates.clear()
        if CONTROL:
            fleet.launch(emptied)
        is_whole = lambda: fleet.is_ready(emptied) and not fleet.metric(emptied, "tamberlane_ledger_lacking_bytes")
        require(eventually(is_whole, 90, 0.5), "set-up: the first node did not come back")
        after, is_ready = members(), eventually(lambda: fleet.is_ready(leaving), 5)
        read = fleet.admin("GET", "/v1/spend", at=leaving).status

        fleet.kill(staying)  # one node of three, as far as the operator knows
        bids_go_on = eventually(lambda: False, 6) or eventually(lambda: fleet.ask(in_first_shard), 10)
        seen = (
            f"`ledger remove` exited {result.returncode}, and the shards then had"
            f" {[len(each) for each in after]} members; {leaving.name} was {'ready' if is_ready else 'unready'} and"
            f" answered a read with {read}; after one crash the first shard"
            f" {'went on' if bids_go_on else 'stopped'} bidding"
        )
        require(after == before and is_ready, seen)
        return seen


run(check)
