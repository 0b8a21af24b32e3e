package org.tamberlane.campaign.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Crid;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Serving.Approval;
import org.tamberlane.campaign.Serving.Registration;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;

/**
 * An exchange's verdict is on one ad, so a write that changes or adds an ad leaves it pending, whatever status the write carries
 * along. A mark knows that write's repeat. From format 8 it also remembers a carried approval, which then counts only from a
 * sender who shows that it has read the new ad. A rejection ends only by an approval, or at the word of one who has read it.
 */
public final class Approvals {
    private static final int DIGEST_BYTES = 8;

    private final ObjectNode write;
    private final boolean isFresh;
    private final BooleanSupplier isUpgraded;
    private String digest = "";

    /**
     * @param isFresh the write's sender is known to have read the stored campaign
     * @param isUpgraded whether the ledger can store a full crid, and so has no node of 0.3.0-beta.2
     */
    public Approvals(ObjectNode write, boolean isFresh, BooleanSupplier isUpgraded) {
        this.write = write;
        this.isFresh = isFresh;
        this.isUpgraded = isUpgraded;
    }

    /** What the write leaves of the approvals that it asks for. A new campaign keeps all, as it may come from another fleet. */
    public PackedCampaign after(@Nullable PackedCampaign stored, PackedCampaign wanted) {
        if (write.path("creatives").valueStream().anyMatch(each -> each.hasNonNull("full_crid"))
                && !isUpgraded.getAsBoolean()) {
            throw new InvalidFieldException("creatives", "have a full_crid, which needs `ledger upgrade` first");
        }
        if (stored == null
                ? write.path("creatives").findValue("reset_by") == null
                : !write.has("creatives") || CampaignCodec.sameDetails(stored.offer(), wanted.offer())) {
            return wanted;
        }
        Campaign campaign = wanted.unpack();
        Offer offer = campaign.offer();
        Map<String, Creative> earlier = new HashMap<>();
        (stored == null ? campaign : stored.unpack()).offer().creatives().forEach(each -> earlier.put(each.id(), each));
        List<Creative> creatives = offer.creatives().stream()
                .map(asked -> creativeAfter(earlier.get(asked.id()), asked))
                .toList();
        return creatives.equals(offer.creatives())
                ? wanted
                : PackedCampaign.of(campaign.withOffer(offer.withDetails(offer.targeting(), creatives)));
    }

    private Creative creativeAfter(@Nullable Creative before, Creative asked) {
        boolean sameDelivery = before == null || Crid.delivery(before).equals(Crid.delivery(asked));
        Creative ad = asked.withServing(asked.serving()
                .withFullCrid(asked.serving().fullCrid()
                        || (before != null && before.serving().fullCrid())
                        || (!sameDelivery && isUpgraded.getAsBoolean())));
        Map<String, Registration> stored =
                byExchange(before == null ? List.of() : before.serving().exchanges());
        Map<String, Registration> after = byExchange(ad.serving().exchanges());
        if (stored.isEmpty() && after.isEmpty()) {
            return ad;
        }
        var crid = new Crid();
        boolean isSameCrid = before != null && crid.of("", before).equals(crid.of("", ad));
        boolean isSameAd = isSameCrid && sameDelivery;
        after.replaceAll((exchange, each) -> isSameAd || (isSameCrid && each.status() == Approval.REJECTED)
                ? onSameAd(stored.get(exchange), each)
                : before == null && each.status() != Approval.APPROVED ? each : reset(each, each.status()));
        // Leaving an exchange out for one write must not let the old approval back in with the next.
        stored.forEach((exchange, each) -> {
            boolean stands = each.status() == Approval.REJECTED ? isSameCrid : isSameAd && isRepeatOf(each.resetBy());
            boolean isOutdated = each.status() == Approval.APPROVED ? !isSameAd : mayHaveCarriedApproval(each);
            if (stands && !isFresh) {
                after.putIfAbsent(exchange, each);
            } else if (isOutdated && !(isSameAd && isFresh) && after.size() < Value.MAX_EXCHANGES) {
                after.putIfAbsent(
                        exchange,
                        isSameAd
                                ? each
                                : reset(new Registration(exchange, Approval.PENDING, "", "", ""), Approval.APPROVED));
            }
        });
        if (after.size() > Value.MAX_EXCHANGES) {
            throw new InvalidFieldException(
                    "creatives", "leave out stored verdicts; name the campaign's version to drop them");
        }
        return ad.withServing(ad.serving()
                .withExchanges(after.values().stream()
                        .sorted(Comparator.comparing(Registration::exchange))
                        .toList()));
    }

    private Registration onSameAd(@Nullable Registration stored, Registration asked) {
        String mark = stored == null ? "" : stored.resetBy();
        boolean hasRead = isFresh || (!mark.isEmpty() && asked.resetBy().equals(mark));
        boolean rejectsApproved =
                stored != null && stored.status() == Approval.APPROVED && asked.status() == Approval.REJECTED;
        boolean isCarried = (asked.status() == Approval.APPROVED && mark.endsWith(suffix(Approval.APPROVED)))
                || (isRepeatOf(mark) && !rejectsApproved);
        boolean dropsRejection =
                stored != null && stored.status() == Approval.REJECTED && asked.status() == Approval.PENDING;
        boolean stands = (isCarried && !hasRead) || (dropsRejection && !isFresh);
        return asked.with(stored != null && stands ? stored.status() : asked.status(), mark);
    }

    private boolean isRepeatOf(String mark) {
        return !mark.isEmpty() && mark.startsWith(digest());
    }

    private Registration reset(Registration asked, Approval carried) {
        return asked.with(Approval.PENDING, digest() + (isUpgraded.getAsBoolean() ? suffix(carried) : ""));
    }

    private static String suffix(Approval carried) {
        return "-" + Json.name(carried);
    }

    /** A mark from before format 8 is a bare digest, which doesn't say what came along. */
    private static boolean mayHaveCarriedApproval(Registration stored) {
        return stored.resetBy().length() == 2 * DIGEST_BYTES || stored.resetBy().endsWith(suffix(Approval.APPROVED));
    }

    private static Map<String, Registration> byExchange(List<Registration> all) {
        Map<String, Registration> found = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        all.forEach(each -> found.put(each.exchange(), each));
        return found;
    }

    /** A node of 0.3.0-beta.2 knows the write's repeat by exactly this. */
    private String digest() {
        if (digest.isEmpty()) {
            ObjectNode shape = Json.MAPPER.createObjectNode();
            write.fieldNames().forEachRemaining(shape::putNull);
            shape.set("version", write.get("version"));
            shape.set("creatives", write.get("creatives"));
            digest = HexFormat.of()
                    .formatHex(Crid.sha256().digest(ServingJson.sorted(shape).getBytes(UTF_8)), 0, DIGEST_BYTES);
        }
        return digest;
    }
}
