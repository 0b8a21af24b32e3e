# Two subdomains of one advertiser fill the same pod

**Found by** an independent tester, a model.

**Promise.** One advertiser's domain, with its subdomains, takes at most one of the imps that share a `podid` (E37, X65).

**How it showed.** Spots for `shop.acme.example` and `cars.acme.example` took both slots of a pod with `poddedupe` 1. With `acme.example` in place of the first, they took one. The script is `auction_pod_takes_sibling_domains`.

**Cause.** `Pods.admit` refuses a domain only if it is equal to, above or below one that is taken.

**Relatives.** `bug-pod-shares-a-category.md`.

**Suggested fix.** Compare registrable domains, which needs the list of public suffixes, or also keep the campaigns of one `advertiser` apart.

**State.** Open.
