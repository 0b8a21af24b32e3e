"""`config keygen` must not exit 0 when it could not do what was asked, or leaves files that no node can run from (K41).

With --control nothing is missing, and the revoked key is one that the fleet had.
"""

from lib.known_common import keys
from lib.check import require, run
from lib.fleet import CONTROL
from lib.users import shop


def check() -> str:
    with shop() as made:
        fleet, faults = made.fleet, []
        made.lay_out(signing={"sign_with": 1, "keys": keys(1, 2)})
        if CONTROL:
            fleet.settings["signing"]["keys"] = keys(1)
            fleet.save()
            fleet.cli("config", "keygen", fleet.file, "--revoke", "2")
            fleet.cli("config", "check", fleet.file)
            return "a true revocation exits 0, and leaves files that pass the check"
        done = fleet.cli("config", "keygen", fleet.file, "--revoke", "9", must_succeed=False)
        if done.returncode == 0:
            faults.append(f"--revoke 9, which never existed, says '{done.stdout.strip()}'")
        for name in "user-key", "signing-1":
            kept = (fleet.dir / "secrets" / name).rename(fleet.dir / "kept")
            if fleet.cli("config", "keygen", fleet.file, must_succeed=False).returncode == 0:
                status = fleet.cli("config", "check", fleet.file, must_succeed=False).returncode
                faults += [f"{name} is missing, and config check exits {status}"] if status else []
            kept.replace(fleet.dir / "secrets" / name)
        require(not faults, "keygen exits 0 though " + "; ".join(faults))
        return "each failure has a status other than 0"


run(check)
