# A pod gets two ads of one category, if they code it differently

**Found by** an independent tester, a model.

**Promise.** If `poddedupe` lists 2, a pod's ads share no category (E38, X65).

**How it showed.** Two Automotive spots, one with `IAB2` and one with `1` in taxonomy 2, took both slots of such a pod. With `IAB2` in both they took one. In another run, `IAB2`, `IAB2-2` and `1` filled a pod of three in 4 of 4 requests. The script is `auction_pod_shares_a_category`.

**Cause.** `Pods.admit` and `Pods.take` compare the key of each code as it is written. `bcat` is judged by the public category that a code stands for, and by its parents.

**Fix.** Public categories are compared by the relation that `bcat` uses, and only other codes by their spelling. If an earlier imp of the pod asked for this and got a bid, it holds for the later ones too.

**Test.** `PodTest.categoriesAreComparedByWhatTheyMean`, of whose seven cases four failed first.

**Cost.** Across taxonomies the relation errs toward keeping ads apart.
