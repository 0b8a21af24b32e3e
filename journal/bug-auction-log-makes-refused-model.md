# One untidy property in the auction log spoils a model

**Found by** an independent tester, a model.

**How it showed.** The manual's query makes a row for each logged property. A store's page with capitals, a doubled `www.` or a name of 308 characters got the whole file refused. The script is `auction_log_makes_refused_model`.

**Cause.** The log and the model's reader each had a spelling of their own.

**Fix.** An untidy property is logged through the model's reader, and left out if that would refuse it or change it again. A plain one keeps its path without allocation.

**Test.** `AuctionLinesTest` logs 20,000 seeded names as sites and as apps, and imports them. It failed first on the store's page.

**Cost.** Such bids have no `property`.
