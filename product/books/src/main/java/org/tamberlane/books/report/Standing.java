package org.tamberlane.books.report;

import java.math.BigInteger;
import java.time.LocalDate;
import java.util.SortedMap;

/**
 * Where a campaign's money is now, and whether it may bid. Amounts are today's, unless their name says otherwise.
 *
 * @param number its number in this shard, by which bidders know it
 * @param open whether it is active and within its flight
 * @param awaitingNanoUsd reported as bid, and neither resolved by a notice nor lapsed
 * @param leasedNanoUsdByRegion granted to brokers, and not yet reported as bid
 * @param freeNanoUsd what the daily and total budgets still allow to be granted
 * @param spentByWriteOffs whether late write-offs leave a budget too little for a bid, whatever held money returns
 * @param limitedByOtherDates whether nothing is free because a restore lost a move to a time zone that is on a later date
 * @param refusedNotices its wins that were refused as past the horizon, over all days
 */
public record Standing(
        int number,
        boolean open,
        LocalDate day,
        long dayStartMillis,
        long dayEndMillis,
        long budgetNanoUsd,
        long chargedNanoUsd,
        long awaitingNanoUsd,
        SortedMap<String, Long> leasedNanoUsdByRegion,
        long freeNanoUsd,
        Refused refused,
        boolean spentByWriteOffs,
        boolean limitedByOtherDates,
        long wins,
        BigInteger lifetimeChargedNanoUsd,
        long refusedNotices) {}
