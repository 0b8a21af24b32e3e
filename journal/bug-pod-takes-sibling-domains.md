# Two subdomains of one advertiser fill the same pod

**Found by** an independent tester, a model.

**Promise.** One advertiser's domain, with its subdomains, takes at most one of the imps that share a `podid` (E37, X65).

**How it showed.** Spots for `shop.acme.example` and `cars.acme.example` took both slots of a pod with `poddedupe` 1. With `acme.example` in place of the first, they took one. The script is `auction_pod_takes_sibling_domains`.

**Cause.** `Pods.admit` refuses a domain only if it is equal to, above or below one that is taken.

**Fix.** An ad's own domain in a pod is now its registered one, which `RegisteredDomains` finds when the campaign is indexed. So `acme.co.uk` and `rival.co.uk` stay two advertisers, as do two shops under `myshopify.com`.

**Rejected.** Keeping the campaigns of one `advertiser` apart. An agency's account has many brands, and one brand may have two accounts. A rule of thumb such as "two labels, or three under a country" would merge the shops.

**Test.** `PodTest.subdomainsAreOneAdvertiserUnlessThePublicMayHaveThem`, of whose seven cases four failed first.

**Cost.** A new library, Guava, of 3 MB, for its copy of the Public Suffix List.
