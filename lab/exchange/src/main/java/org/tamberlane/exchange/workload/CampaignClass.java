package org.tamberlane.exchange.workload;

/** The kinds of campaign that strain leasing in different ways. Delivery is reported for each. */
public enum CampaignClass {
    /** One campaign that matches 30% of all requests. */
    HOT,
    /** Matches much, has little to spend. */
    BROAD_SMALL,
    /** Matches under 0.1% of requests, anywhere. */
    NARROW,
    /** Matches only countries that one region serves. */
    SINGLE_REGION,
    /** Untargeted and cheap; present only in workloads that bid on everything. */
    CATCH_ALL
}
