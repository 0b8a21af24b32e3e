package org.tamberlane.admin.delivery;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tamberlane.admin.delivery.Diagnosis.Obstacle;
import org.tamberlane.admin.fleet.FleetView.Region;
import org.tamberlane.admin.fleet.FleetView.RegionState;
import org.tamberlane.status.Traffic;

/** Whether a campaign is bidding now, and a sentence that says why. */
record Verdict(State state, String summary) {
    enum State {
        BIDDING,
        NOT_BIDDING,
        UNKNOWN
    }

    /**
     * What the whole fleet is doing.
     *
     * @param stoppedExchanges those that the campaign could otherwise bid on
     */
    record Fleet(List<Region> regions, List<String> stoppedExchanges, Traffic traffic) {
        List<String> regionsThatAre(RegionState state) {
            return regions.stream()
                    .filter(region -> region.state() == state)
                    .map(Region::name)
                    .toList();
        }
    }

    /** A bid heard of longer ago than this is told in the past tense. */
    static final long PRESENT_SECONDS = 5;

    /** The no-bids that came of comparing a request with the campaigns. */
    private static final Set<String> MATCHING_REASONS =
            Set.of("no_funded_match", "no_money", "format", "user", "no_profile");

    /** @param heldBackBy what keeps money from the bidders while its daily budget has room */
    static Verdict of(List<Obstacle> obstacles, Funnels.Lately lately, Fleet fleet, String heldBackBy) {
        List<String> unknown = fleet.regionsThatAre(RegionState.UNKNOWN);
        if (!obstacles.isEmpty()) {
            Obstacle first = obstacles.getFirst();
            boolean unsure = first.code().equals(Diagnosis.NO_BIDDERS) && !unknown.isEmpty();
            return new Verdict(unsure ? State.UNKNOWN : State.NOT_BIDDING, first.detail());
        }
        if (fleet.regions().stream()
                .allMatch(
                        region -> region.state() == RegionState.STOPPED || region.state() == RegionState.NOT_BIDDING)) {
            return new Verdict(State.NOT_BIDDING, "It is not bidding: every region is stopped or has no bidder ready.");
        }
        Stages now = lately.stages();
        if (now.bid() > 0) {
            String start = lately.secondsSinceBid() <= PRESENT_SECONDS
                    ? "It is bidding"
                    : "It was bidding " + lately.secondsSinceBid() + " s ago";
            return new Verdict(
                    State.BIDDING, start + (most(now) == now.bid() ? "." : ", but " + whyFewBids(now, heldBackBy)));
        }
        String reason = now.matched() > now.inactive()
                ? "It is not bidding: " + whyFewBids(now, heldBackBy)
                : whyNoMatch(lately, fleet, heldBackBy);
        return unknown.isEmpty()
                ? new Verdict(State.NOT_BIDDING, reason)
                : new Verdict(
                        State.UNKNOWN,
                        "This node can't tell whether it is bidding in %s. Elsewhere, %s%s"
                                .formatted(
                                        String.join(", ", unknown),
                                        Character.toLowerCase(reason.charAt(0)),
                                        reason.substring(1)));
    }

    private static long most(Stages stages) {
        return Math.max(stages.bid(), stages.largestMiss());
    }

    private static String whyFewBids(Stages stages, String heldBackBy) {
        if (most(stages) == stages.outbid()) {
            return "most of its matches go to our campaigns that bid more.";
        }
        Optional<String> ofUser = fateByUser(stages);
        if (ofUser.isPresent()) {
            return "most of its matches " + ofUser.get() + ".";
        }
        return most(stages) == stages.paced()
                ? heldBackBy + " holds most of its matches back."
                : "its budget was fully committed for most of its matches.";
    }

    private static Optional<String> fateByUser(Stages stages) {
        if (most(stages) == stages.noProfile()) {
            return Optional.of(
                    "got no profile from the region's store of users, which may be silent, stale or being rebuilt");
        }
        if (most(stages) == stages.capped()) {
            return Optional.of("met a frequency cap");
        }
        return most(stages) == stages.unknownUser() ? Optional.of("had no usable user id") : Optional.empty();
    }

    /** Its targeting is blamed only if nothing else keeps requests from it. */
    private static String whyNoMatch(Funnels.Lately lately, Fleet fleet, String heldBackBy) {
        String stopped = Stream.concat(
                        fleet.regionsThatAre(RegionState.STOPPED).stream().map(name -> "in " + name),
                        fleet.stoppedExchanges().stream().map(name -> "for the exchange " + name))
                .collect(Collectors.joining(" and "));
        if (!stopped.isEmpty()) {
            return "It is not bidding: the stop switch has stopped bidding " + stopped
                    + ", and it has made no bid elsewhere lately.";
        }
        List<String> idle = fleet.regionsThatAre(RegionState.NOT_BIDDING);
        if (!idle.isEmpty()) {
            return "It is not bidding: no bidder is ready in " + String.join(", ", idle)
                    + ", and no sampled request has matched it elsewhere lately.";
        }
        Traffic traffic = fleet.traffic();
        if (traffic.requests() == 0) {
            return "It is not bidding: no requests are reaching the bidders.";
        }
        return traffic.noBidsByReason().entrySet().stream()
                .filter(each -> !MATCHING_REASONS.contains(each.getKey()) && 2 * each.getValue() > traffic.requests())
                .map(Map.Entry::getKey)
                .findFirst()
                .map(reason ->
                        "It is not bidding: the bidders turn most requests away, with the reason " + reason + ".")
                .orElseGet(() -> lastKnownMatch(lately, heldBackBy));
    }

    /** Every bid is counted, but other matches are sampled, so a few seconds without one prove nothing. */
    private static String lastKnownMatch(Funnels.Lately lately, String heldBackBy) {
        if (lately.isOutdated()) {
            return "No sampled request has matched its targeting, creatives and price since they last changed. A sample can miss rare matches.";
        }
        if (lately.secondsSinceMiss() != Funnels.NEVER && lately.secondsSinceMiss() <= lately.secondsSinceBid()) {
            Stages miss = lately.lastMiss();
            String fate = miss.outbid() > 0
                    ? "went to one of our campaigns that bids more"
                    : miss.paced() > 0
                            ? "was held back by " + heldBackBy
                            : fateByUser(miss).orElse("found its budget fully committed");
            return "It is not bidding: its last sampled match, %d s ago, %s."
                    .formatted(lately.secondsSinceMiss(), fate);
        }
        if (lately.secondsSinceBid() != Funnels.NEVER) {
            return "It last bid %d s ago. It may have had matches since that were too few to be sampled."
                    .formatted(lately.secondsSinceBid());
        }
        return "No sampled request has matched its targeting, creatives and price. A sample can miss rare matches.";
    }
}
