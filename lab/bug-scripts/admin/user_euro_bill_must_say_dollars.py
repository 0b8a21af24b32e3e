"""`spend reconcile` must read a euro exchange's bill as euros: one that is marked so agrees, and one marked $ does not.

A refusal of the marked bill passes if it does not ask for dollars. With --control the costs have no mark.
"""

import secrets
import tempfile

from lib.admin import CONTROL, await_bid, one_region
from lib.check import require, run, run_parts
from lib.cluster import Cluster
from lib.fixtures import campaign


def reconcile(cluster: Cluster, text: str) -> tuple[int, str]:
    bill = cluster.scratch / "bill.csv"
    bill.write_text(text, encoding="utf-8")
    done = cluster.cli("spend", "reconcile", bill, "--exchange", "euro", must_succeed=False)
    return done.returncode, done.stderr.strip().replace(f"{cluster.scratch}/", "")


def check() -> str:
    with tempfile.NamedTemporaryFile("w") as key:
        key.write(secrets.token_hex(16))
        key.flush()
        with one_region(
            exchanges=[{"name": "euro", "currency": "EUR", "key_files": [key.name]}], heap="512m"
        ) as cluster:
            cluster.api("PUT", "/v1/rates", {"rates": {"EUR": "1.08"}})
            cluster.create([campaign("shoes", "100", "5.00")])
            bid = await_bid(cluster, "shoes", exchange="euro")
            won = cluster.client.call("GET", bid.fields["burl"].replace("${AUCTION_PRICE}", "3.10"))
            require(won.status == 204, f"set-up: {won}")  # 0.0031 euros, which is $0.003348

            def in_euros(text: str) -> None:
                status, said = reconcile(cluster, text.replace("€", "") if CONTROL else text)
                require(status == 0 or "dollar" not in said, f"exit {status}: {said}")

            def in_dollars() -> None:
                status, said = reconcile(cluster, f"bid_id,cost\n{bid.id},{'0.003348' if CONTROL else '$0.0031'}\n")
                require(status != 0, f"$0.0031 agreed with a win of $0.003348: {said}")

            return run_parts(
                {
                    "an English sheet": lambda: in_euros(f"bid_id,cost\n{bid.id},€0.0031\n"),
                    "a German sheet": lambda: in_euros(f"bid_id;cost\n{bid.id};0,0031 €\n"),
                    "a bill in dollars": in_dollars,
                }
            )


run(check)
