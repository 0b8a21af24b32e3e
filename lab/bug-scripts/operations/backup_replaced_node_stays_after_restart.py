"""A replaced ledger node never exits if the ledger crashes before it has left, and repeating the command does not end
it.

`ledger replace` swaps one of three nodes for a fourth. All four crash just after the command, within the 10 s for which
the old one stays, and are started again. The command is then repeated. With --control nothing crashes.
"""

from lib.check import eventually, require, run
from lib.ledger import CONTROL, ledger

PATIENCE_S = 45


def check() -> str:
    with ledger(3) as made:
        fleet = made.fleet
        leader = made.leader(fleet.ledgers)
        old = next(node for node in fleet.ledgers if node is not leader)
        new = made.new_node()
        made.change("replace", old, new, at=leader, must_succeed=True)
        if not CONTROL:
            require(old.is_running(), "set-up: the old node left at once")
            fleet.kill(*fleet.ledgers)
            made.launch(*fleet.ledgers)
            made.leader([node for node in fleet.ledgers if node is not old])
        made.change("replace", old, new, at=leader, must_succeed=True)
        has_left = eventually(lambda: not old.is_running(), PATIENCE_S)
        require(has_left, f"the replaced node still runs after {PATIENCE_S} s, and says: {made.view(old).get('state')}")
        return f"the replaced node exited {old.process.returncode}"


run(check)
