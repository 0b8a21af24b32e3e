"""A version of the rates that was read before a restore must not name another table after it.

A caller reads the table that was set after the backup. After the restore another is set, and the first caller then
writes with the version that it read. The control restarts the fleet in place of the restore.
"""

from lib.check import require, run
from lib.operations import restart
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        put = lambda euro: fleet.api("PUT", "/v1/rates", {"rates": {"EUR": euro}}).json()["version"]
        put("1.08")
        backup = fleet.backup()
        read = {put(euro): euro for euro in ("1.09", "1.10", "1.11", "1.12")}

        restart(fleet) if CONTROL else fleet.restore(backup)
        now = put("1.05")
        for version, euro in read.items():
            late = fleet.admin(
                "PUT", "/v1/rates", {"rates": {"EUR": euro, "JPY": "0.0067"}}, {"If-Match": f'"{version}"'}
            )
            require(
                late.status == 412,
                f"version {version} named EUR {euro} before the restore and EUR 1.05 after it, so a write based on the "
                f"first got {late.status}, and the rates are now {fleet.api('GET', '/v1/rates').json()['rates']}",
            )
        return f"the new table is at version {now}, and writes that name {sorted(read)} get 412"


run(check)
