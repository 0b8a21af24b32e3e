"""`ledger replace` must work on a healthy ledger of two members, or refuse in the product's own words (L36).

With --control the ledger has three.
"""

from lib.ledger import CONTROL, ledger
from lib.check import require, run


def check() -> str:
    with ledger(3 if CONTROL else 2) as rig:
        members = rig.fleet.ledgers
        new = rig.new_node()
        leader = rig.leader(members)
        result = rig.change("replace", next(node for node in members if node is not leader), new, at=leader)
        said = (result.stdout + result.stderr).strip().splitlines()[-1]
        is_clear = not any(word in said for word in ("SetConfiguration", "Exception", "group-"))
        require(result.returncode == 0 or is_clear, f"it exits {result.returncode}: {said[:300]}")
        return said


run(check)
