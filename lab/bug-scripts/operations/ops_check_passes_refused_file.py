"""`config check` on a node's machine fails on anything that the node can't run with (O2, the runbook's ConfigRefused).

A signing key's file is overwritten, and then `shards` is changed. Each raises `tamberlane_config_refused`. The runbook
says to run `config check` there before the node restarts. With --control the slip is a misspelt setting.
"""

from lib.check import eventually, require, run
from lib.fleet import CONTROL, Fleet, Node, fleet_folder


def misleads(fleet: Fleet, node: Node, *options: str) -> bool:
    require(eventually(lambda: fleet.metric(node, "tamberlane_config_refused") == 1, 10), "setup: nothing was refused")
    checked = fleet.cli("config", "check", fleet.file, *options, must_succeed=False)
    if checked.returncode != 0:
        return False
    fleet.stop(node)
    fleet.launch(node)
    eventually(lambda: not node.is_running() or fleet.is_ready(node), 60)
    print(checked.stdout.splitlines()[-1], fleet.log(node).splitlines()[-1], sep="\n", flush=True)
    return not node.is_running()


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        (ledger,), (bidder,) = fleet.ledgers, fleet.bidders
        if CONTROL:
            fleet.settings["shard"] = 2
            fleet.save()
        else:
            (fleet.dir / "secrets/signing-1").write_text("a new value of more than thirty-two characters\n")
        wrong = ["an overwritten signing key"] if misleads(fleet, bidder, "--role", "bidder") else []
        if not CONTROL:
            fleet.settings["shards"] = 2
            fleet.save()
        wrong += ["a new number of shards"] if misleads(fleet, ledger, "--name", ledger.name) else []
        require(
            not wrong, f"config check called the file valid, and the node did not start, with {' and '.join(wrong)}"
        )
        return "config check failed on each file that a node had refused"


run(check)
