# An advertiser such as "Nordic A/S" could not be paused

**Found by** an independent tester, a model, with `admin_advertiser_with_slash_has_no_budget`.

**How it showed.** `PUT /v1/advertisers/Nordic%20A%2FS` got 404, and its campaign went on bidding. The name `acme/spend` was taken for acme's spend.

**Cause.** `Router` matched the decoded path, in which `%2F` and `/` look alike.

**Fix.** It splits the raw path, and then decodes each segment. A user's id may still have bare slashes.

**Tests.** `GroupsTest.anAdvertisersNameMayHaveSlashes` failed first.

**Cost.** None known. A proxy before the admin port must pass `%2F` on as it is.
