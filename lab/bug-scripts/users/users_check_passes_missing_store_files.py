"""O2: `config check` loads all that the fleet file names, and fails on anything that nodes can't run with.

The store's `password_file` does not exist, or its `ca_file` holds no certificate. With --control the file that is
missing is an exchange's key.
"""

from lib.check import require, run
from lib.users import CONTROL, shop


def check() -> str:
    with shop() as users:
        fleet, passed = users.fleet, []
        users.lay_out()
        fleet.cli("config", "check", fleet.file)
        (fleet.dir / "store-ca.pem").write_text("<html>404</html>\n")
        if CONTROL:
            (fleet.dir / "secrets/exchange").unlink()
        for setting, file in {"password_file": "secrets/valkey", "ca_file": "store-ca.pem"}.items():
            fleet.settings["regions"][0]["profile_store"] = {"address": f"127.0.0.1:{fleet.free_port()}", setting: file}
            fleet.save()
            if fleet.cli("config", "check", fleet.file, must_succeed=False).returncode == 0:
                passed.append(setting)
        figure = f"config check passed {len(passed)} of 2 fleet files with an unusable file: {passed}"
        require(not passed, figure)
        return figure


run(check)
