# A sheet's `Acme` spent outside acme's balance

**Found by** an independent tester, which was a model.

**How it showed.** Rows for `Acme`, and for `acme` with a zero-width space, made two more advertisers. Each was charged four times acme's balance, and was missing from its invoice.

**Cause.** Any line of text was a name, and nothing compared a new one with those that were stored.

**Fix.** `AdvertiserNames` judges a name that no campaign, order or record has. It may hold only letters, marks, numbers, punctuation, symbols and plain spaces, and may not differ from a stored name, or from an earlier row's, only in letter case. Each shard keeps its names in one sorted set, which is rebuilt from a snapshot, so no format changed. The console asked a question in one such case, which went, since the write is now refused.

Two new spellings that were first written at the same moment could both pass, which has [its own entry](bug-two-new-spellings-at-once.md). Letters of two scripts that look alike are not compared.

A second tester, also a model, found that `Acme  Inc`, with two spaces, passed beside `Acme Inc`, and a page shows them alike. A new name with two spaces in a row is now refused, which `AdvertiserNamesTest` shows.

**Tests.** `AdvertiserNamesTest`, and `user_lookalike_advertiser_escapes_balance`.

**Cost.** The first single write for a new advertiser catches the replicas up, which is one round trip to each leader. A shard holds about 40 bytes more for each advertiser.
