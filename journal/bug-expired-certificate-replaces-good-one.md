# An expired certificate replaced a good one on every bidder

**Found by** an independent tester, a model.

**How it showed.** The files of `bid_https` were overwritten with a pair that had expired. Within seconds both bidders served it and stayed ready, and a client that verifies refused both.

**Cause.** `HttpsWatch` read the expiry only to publish it. `config check` had a test of its own.

**Fix.** Both use `HttpsFiles.requireAcceptable`, which refuses a chain that has expired, is not valid yet, or has a kind of key that browsers refuse. A refused pair is tried at every poll, so one that was issued ahead of time is taken up when it becomes valid. It raises `tamberlane_config_refused` meanwhile, which a pair with a wrong key did not do before.

**Tests.** `wire_expired_certificate_replaces_good_one.py`, which failed first, and `HttpsWatchTest`.

**Cost.** A refused pair is parsed once a second. A bidder whose clock is slow takes a fresh certificate up late by as much. A bidder that starts has no earlier certificate to keep, and serves what it finds.
