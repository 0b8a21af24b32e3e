package org.tamberlane.books.state;

/** What a group's members in one shard have of one budget. It is in no snapshot, since it is the sum of their own. */
final class GroupSum {
    final WideSum committed = new WideSum();
    final WideSum lateWriteOffs = new WideSum();

    // Copies of what its group stores, so that a grant looks nothing up.
    long shareNanoUsd;
    long finalBillNanoUsd;
    long deferredNanoUsd;

    /** How many count in it. */
    int members;
}
