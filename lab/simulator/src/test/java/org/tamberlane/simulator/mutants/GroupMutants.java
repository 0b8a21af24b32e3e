package org.tamberlane.simulator.mutants;

import java.util.List;
import org.tamberlane.simulator.mutants.Mutant.Edit;
import org.tamberlane.simulator.scenario.Scenario;

/** The rules that make an advertiser's or an order's budget as hard as a campaign's. */
final class GroupMutants {
    private static final String BOOK = "books/state/GroupBook";
    private static final String TABLE = "books/state/GroupTable";
    private static final String MEMBERSHIP = "books/state/Membership";
    private static final String DIVISION = "books/shares/Division";

    private GroupMutants() {}

    static List<Mutant> all() {
        return List.of(
                without(
                        "a late win needs room in its groups",
                        MEMBERSHIP,
                        "left = Math.min(left, group.leftNanoUsd(span, false));",
                        ""),
                without(
                        "write-offs count against a group",
                        BOOK,
                        "Math.min(leftNanoUsd(epochDay, true), leftNanoUsd(GroupBalance.LIFETIME, true))",
                        "Math.min(leftNanoUsd(epochDay, false), leftNanoUsd(GroupBalance.LIFETIME, false))"),
                without(
                        "money crosses midnight only within its groups",
                        "books/state/SharedDays",
                        "|| !fitsGroups",
                        ""),
                without(
                        "groups follow the money that two days share",
                        "books/state/SharedDays",
                        "chargedEarlier); book.membership.recount();",
                        "chargedEarlier);"),
                without(
                        "a group's cut recalls its members",
                        "books/state/CampaignTable",
                        "book.membership.needsRecall()",
                        "false"),
                without("a group's pause closes its members", BOOK, "group.status() == Campaign.Status.ACTIVE", "true"),
                without(
                        "bidders know an order's flight",
                        "books/state/CampaignBook",
                        "each.group().concernsBidders()",
                        "false"),
                without(
                        "an embargo finds a group's members",
                        "escrow/message/GroupKeys",
                        "&& listing.open()",
                        "&& false"),
                without(
                        "a joining campaign's spend recalls the others",
                        TABLE,
                        "order.countOverdrawn() > overdrawn",
                        "false"),
                without("a joining campaign's spend outdates the shares", TABLE, "order.outdateShares();", ""),
                without(
                        "a shard spends only its share",
                        BOOK,
                        "shareBySpan.getOrDefault(span, 0L)",
                        "shareBySpan.getOrDefault(span, budget)"),
                without(
                        "each shard takes the whole of a cut",
                        BOOK,
                        "Sums.left(share, cut)",
                        "Math.min(share, budgetNanoUsd(span))"),
                without(
                        "an edit ends the open round",
                        BOOK,
                        "0, rounds.divided(), rounds.newest(), rounds.",
                        "rounds.nonce(), rounds.divided(), rounds.newest(), rounds."),
                without(
                        "only the open round gives shares",
                        BOOK,
                        "!rounds.isOpen() || nonce != rounds.nonce()",
                        "false"),
                without(
                        "a round allows for what each shard has kept",
                        DIVISION,
                        "budget - sum(shard -> lines.get(shard).bound())",
                        "budget - sum(shard -> lines.get(shard).taken())"),
                without(
                        "each shard takes the whole of an excess",
                        DIVISION,
                        "Math.max(0, lines.get(shard).bound() + unshared)",
                        "lines.get(shard).bound()"),
                without(
                        "a late win waits until every shard allows for it",
                        "books/state/Outcomes",
                        "campaigns.groups.defersWins() &&",
                        "false &&"),
                without("a refused win waits too", "books/state/Outcomes", "refusedBills.isNews(notice) ?", "false ?")
                        .in(Scenario.LATE_BILLS),
                without(
                        "a late price waits too",
                        "books/state/Outcomes",
                        "corrections.unheldNanoUsd(notice, state, ofBid)",
                        "0"),
                without("a deferred win counts as taken", BOOK, "countsWriteOffs ? deferred : 0", "0"),
                without(
                                "a round records only the wins that it knew of",
                                "books/state/DeferredWins",
                                "win.afterRound < round",
                                "true")
                        .in(Scenario.LATE_BILLS),
                without("shards share the money for deferred wins", DIVISION, "left -= Math.max(0, part);", "")
                        .in(Scenario.LATE_BILLS),
                without(
                                "a deferred win waits for its turn at the money",
                                "books/state/DeferredWins",
                                "!book.membership.isContested(days, unheldNanoUsd)",
                                "true")
                        .in(Scenario.LATE_BILLS),
                without(
                        "a deferred win is not acknowledged",
                        "escrow/notice/Senders",
                        "DEFERRED -> add(senders[i], tickets[i]);",
                        "DEFERRED -> senders[i].answer(tickets[i], NoticeOutcome.SAVED);"),
                without(
                                "a refused win counts against a day of its groups",
                                "books/state/Budget",
                                "? book.groups() :",
                                "? List.of() :")
                        .in(Scenario.LATE_BILLS),
                without(
                        "a moved member waits for its group's date",
                        BOOK,
                        "&& member.isBehindOrAheadOf(zone())",
                        "&& false"),
                without("a group waits for the bids that a restore lost", BOOK, "&& awaitsLostBids() ?", "&& false ?"));
    }

    private static Mutant without(String rule, String source, String code, String replacement) {
        return new Mutant(rule, new Edit(source, code, replacement)).in(Scenario.GROUPS);
    }
}
