package org.tamberlane.audit.record;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.tamberlane.audit.summary.Answers;
import org.tamberlane.command.Durations;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Notice;
import org.tamberlane.exchange.record.Recording;
import org.tamberlane.exchange.workload.Request;
import org.tamberlane.exchange.workload.Workload;

/** The frequency caps of a record's campaigns, orders and advertisers, and the check of its bids against them. Times are microseconds. */
public final class Caps {
    private static final long SECOND = 1_000_000;
    private static final long COUNTS_WITHIN = 2 * SECOND;

    private static final long NEVER = Long.MAX_VALUE / 2;

    private final Map<String, List<Cap>> capsByOwner = new HashMap<>();
    private final Map<String, List<Cap>> capsByCampaign = new HashMap<>();
    private final Set<String> biddingOnUnknown = new HashSet<>();

    private record Cap(String owner, int impressions, long per) {}

    private record Counter(Cap cap, String user) {}

    /** A bid. If it was won, its win is dated between {@code noticed} and {@code counts}. */
    static final class Made {
        final String id;
        final String campaign;
        final String user;
        final long asked;
        final long answered;
        long noticed = NEVER;
        long counts = NEVER;

        Made(String id, String campaign, String user, long asked, long answered) {
            this.id = id;
            this.campaign = campaign;
            this.user = user;
            this.asked = asked;
            this.answered = answered;
        }
    }

    /** Groups come first. */
    void addGroup(JsonNode json) {
        add(
                (json.has("advertiser") ? "order " : "advertiser ")
                        + json.path("id").asText(),
                json);
    }

    void addCampaign(JsonNode json) {
        String id = json.path("id").asText();
        add("campaign " + id, json);
        List<Cap> caps = Stream.of(
                        "campaign " + id,
                        "order " + json.path("order").asText(),
                        "advertiser " + json.path("advertiser").asText())
                .flatMap(owner -> capsByOwner.getOrDefault(owner, List.of()).stream())
                .toList();
        if (!caps.isEmpty()) {
            capsByCampaign.put(id, caps);
        }
        if (json.path("unknown_users").asText().equals("bid")) {
            biddingOnUnknown.add(id);
        }
    }

    public boolean isEmpty() {
        return capsByCampaign.isEmpty();
    }

    void check(Recording recording, Answers answers) throws IOException {
        if (isEmpty()) {
            return;
        }
        Map<String, Made> madeById = new HashMap<>();
        recording.replay((part, event) -> {
            if (event instanceof Answer answer) {
                for (Bid bid : answer.bids()) {
                    if (capsByCampaign.containsKey(bid.campaign())) {
                        var workload = new Workload(part.workload());
                        Request request = workload.request(answer.stream(), answer.number());
                        String user = part.workload().users() == 0
                                ? answer.stream() + "/" + answer.number()
                                : workload.userId(request);
                        madeById.put(
                                bid.id(),
                                new Made(
                                        bid.id(),
                                        bid.campaign(),
                                        request.optedOut() ? "" : user,
                                        answer.sentMicros(),
                                        answer.endMicros()));
                    }
                }
            } else if (event instanceof Notice notice
                    && notice.kind() != Notice.Kind.LOSS
                    && madeById.containsKey(notice.bidId())) {
                Made made = madeById.get(notice.bidId());
                made.noticed = Math.min(made.noticed, notice.dueMicros());
                made.counts = notice.status() == 204
                        ? Math.min(made.counts, notice.endMicros() + COUNTS_WITHIN)
                        : made.counts;
            }
        });
        judge(madeById.values(), answers);
    }

    void judge(Collection<Made> bids, Answers answers) {
        Map<Counter, List<Made>> bidsByCounter = new HashMap<>();
        for (Made made : bids) {
            answers.cappedBids++;
            answers.cappedWins += made.counts < NEVER ? 1 : 0;
            if (!made.user.isEmpty()) {
                capsByCampaign
                        .getOrDefault(made.campaign, List.of())
                        .forEach(cap -> bidsByCounter
                                .computeIfAbsent(new Counter(cap, made.user), _ -> new ArrayList<>())
                                .add(made));
            } else if (!biddingOnUnknown.contains(made.campaign)) {
                answers.bidsPastCap.add(
                        () -> "bid " + made.id + " of " + made.campaign + " is for a user who opted out");
            }
        }
        Set<Made> above = new HashSet<>();
        bidsByCounter.forEach((counter, ofUser) -> {
            Cap cap = counter.cap;
            List<Made> wins =
                    ofUser.stream().filter(made -> made.counts < NEVER).toList();
            for (Made made : ofUser) {
                if (wins.stream()
                                .filter(win ->
                                        win.counts <= made.asked && win.noticed > made.answered - cap.per + SECOND)
                                .count()
                        >= cap.impressions) {
                    answers.bidsPastCap.add(() ->
                            "bid " + made.id + " came after " + counter.user + " had reached the cap of " + cap.owner);
                }
                if (made.counts < NEVER
                        && wins.stream()
                                        .filter(win ->
                                                win.noticed < made.noticed && win.noticed > made.noticed - cap.per)
                                        .count()
                                >= cap.impressions) {
                    above.add(made);
                }
            }
        });
        answers.winsAboveCap += above.size();
    }

    private void add(String owner, JsonNode json) {
        for (JsonNode cap : json.path("frequency_caps")) {
            capsByOwner
                    .computeIfAbsent(owner, _ -> new ArrayList<>())
                    .add(new Cap(
                            owner,
                            cap.required("impressions").asInt(),
                            Durations.parse(cap.required("per").asText()).toSeconds() * SECOND));
        }
    }
}
