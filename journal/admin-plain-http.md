# Admin tokens in clear

## What holds today

A ledger node that listens off loopback refuses to start without `admin_https`, unless it is given `--admin-plain-http`. The example fleet uses HTTPS.

## The problem

The example fleet served the admin API over plain HTTP on every address, so whoever followed the install steps sent tokens that can change any budget in clear.

## Options

These were weighed on paper.

| Option | Outcome |
|---|---|
| Warn, and start | The unsafe fleet would stay the default |
| A setting in the fleet file | 8187283 refuses unknown settings, so the file could not serve both builds during an upgrade, or on the way back |
| **Refuse, with a flag to allow it** | Chosen. The flag changes with each node's release, and `config check` warns beforehand |

`PlainAdminUpgradeTest` follows the upgrade and the way back on a fleet that uses plain HTTP.
