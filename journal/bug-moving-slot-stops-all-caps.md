# One moving slot stops every capped campaign

State: Fixed, but for what is left below.

Found by an independent tester, a model. It is a regression of 721cce3c, as b3ad4fd6 passes. It costs bids, and gives no wrong answer.

**Promise.** U2: the store may be a cluster.

**How it showed.** In `users_moving_slot_stops_all_caps`, one slot of profiles is marked as migrating, and none of its keys has moved yet. No new user of 100 got a capped bid, against 87 with b3ad4fd6. It lasts until the slot is closed.

**Cause.** `LossCheck.isShort` names a key that never exists, so such a slot answers `TRYAGAIN`. `ValkeyStore.someUsers` asks all 256 buckets before each seal, and one error ends the feeder.

**Relatives.** A slot whose keys are half moved stops the feeder too. By reading, b3ad4fd6 also stops once a script's keys lie on two servers.

**Fix.** The count of a bucket that answers `TRYAGAIN` waits until its slot has moved. Such a slot also refuses the look-up of a missing profile. The script is the test.

**Left open.** A half-moved slot still stops the feeder.

**Cost.** A profile that is lost from a moving slot is noticed only once the slot has moved.
