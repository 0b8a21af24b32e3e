# A roll could leave a region with nobody to take wins

**Found** by independent testers, which were models, in two ways.

`roll.py` restarted a region's last bidder while the other was dead, and 27 and 60 wins found nobody. It looked only at the ledger nodes, the brokers and the batch itself, and cut batches from a list in the order of names.
It now waits for every listed node of the role before each batch, and for all at the end. It takes bidders from the regions by turns, and never all of one region's. `backup_roll_takes_last_bidder` shows it. The cost is that a roll does not begin on bidders while one that it lists is down. It used to stop at that one anyway.

On Kubernetes a stopping bidder failed its probe after 3 s, and kube-proxy then drops new connections while a cloud's balancer still sends them. The manifests now have a `preStop` sleep of 45 s, which each pod's stop takes longer. `review_stopping_pod_is_cut_off` only reads the manifest for that, and no cluster was run.
