"""The manual takes a model and a bill "as any spreadsheet saves it", so Excel's plain CSV and its Unicode text must be
read.

The refusal is the fault, so none passes. With --control all files are UTF-8.
"""

from lib.check import require, run
from lib.reports_common import CONTROL, reconcile, region, won


def check() -> str:
    with region() as cluster:
        (bid,) = won(cluster, "2")
        faults = []
        if said := reconcile(
            cluster, f"bid_id;site;cost\r\n{bid};Café du Nord;0,002\r\n".encode("utf-8" if CONTROL else "cp1252")
        ):
            faults.append(f"a bill in Windows-1252: {said}")
        (file := cluster.scratch / "shade.txt").write_bytes(
            "property\tfactor\r\nnews.example\t0.6\r\n".encode("utf-8" if CONTROL else "utf-16")
        )
        done = cluster.cli("models", "import", "shade", file, must_succeed=False)
        if done.returncode or '"news.example"' not in cluster.api("GET", "/v1/models/shade/rows").text:
            faults.append(f"a model in UTF-16: {done.stderr.strip()[-80:]}")
        require(not faults, "; ".join(faults))
        return "both files were read"


run(check)
