package org.tamberlane.campaign.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
 * along. A mark knows that write's repeat. It also remembers a carried approval, which then counts only from a
 * sender who shows that it has read the new ad. A rejection ends only by an approval, or at the word of one who has read it.
 */
public final class Approvals {
    private static final int DIGEST_BYTES = 8;

    /** The version of the stored campaign that a write names. */
    public enum Version {
        NONE,
        CURRENT,
        OTHER
    }

    private final ObjectNode write;
    private final Version version;
    private final boolean isFresh;
    private String digest = "";

    /** The refusal for a rejection that may only be the changing write's repeat, if the write has one. */
    private @Nullable UnclearVerdictException repeatedRejection;

    public Approvals(ObjectNode write, Version version) {
        this.write = write;
        this.version = version;
        isFresh = version == Version.CURRENT;
    }

    /** What the write leaves of the approvals that it asks for. A new campaign keeps all, as it may come from another fleet. */
    public PackedCampaign after(@Nullable PackedCampaign stored, PackedCampaign wanted) {
        if (stored == null
                ? write.path("creatives").findValue("reset_by") == null
                : !write.has("creatives") || CampaignCodec.sameDetails(stored.offer(), wanted.offer())) {
            return wanted;
        }
        PackedCampaign asRepeat = resolve(stored, wanted, true);
        if (repeatedRejection == null || stored == null || version == Version.OTHER) {
            return asRepeat;
        }
        // A repeat must leave the ad pending and a verdict must stop it, so a write that may be either is refused.
        if (asRepeat.sameSettings(stored)) {
            throw repeatedRejection;
        }
        return resolve(stored, wanted, false);
    }

    private PackedCampaign resolve(@Nullable PackedCampaign stored, PackedCampaign wanted, boolean mayBeRepeat) {
        Campaign campaign = wanted.unpack();
        Offer offer = campaign.offer();
        Map<String, Creative> earlier = new HashMap<>();
        (stored == null ? campaign : stored.unpack()).offer().creatives().forEach(each -> earlier.put(each.id(), each));
        List<Creative> creatives = offer.creatives().stream()
                .map(asked -> creativeAfter(earlier.get(asked.id()), asked, mayBeRepeat))
                .toList();
        return creatives.equals(offer.creatives())
                ? wanted
                : PackedCampaign.of(campaign.withOffer(offer.withDetails(offer.targeting(), creatives)));
    }

    private Creative creativeAfter(@Nullable Creative before, Creative asked, boolean mayBeRepeat) {
        boolean sameDelivery = before == null || Crid.delivery(before).equals(Crid.delivery(asked));
        Creative ad = asked.withServing(asked.serving()
                .withFullCrid(asked.serving().fullCrid()
                        || (before != null && before.serving().fullCrid())
                        || !sameDelivery));
        Map<String, Registration> stored =
                byExchange(before == null ? List.of() : before.serving().exchanges());
        Map<String, Registration> after = byExchange(ad.serving().exchanges());
        if (stored.isEmpty() && after.isEmpty()) {
            return ad;
        }
        var crid = new Crid();
        boolean isSameAd = before != null && sameDelivery && crid.of("", before).equals(crid.of("", ad));
        after.replaceAll((exchange, each) -> isSameAd
                ? onSameAd(ad.id(), stored.get(exchange), each, mayBeRepeat)
                : before == null && each.status() != Approval.APPROVED ? each : reset(each, each.status()));
        // Leaving an exchange out for one write must not let the old approval back in with the next.
        stored.forEach((exchange, each) -> {
            boolean stands = isSameAd && (each.status() == Approval.REJECTED || isRepeatOf(each.resetBy()));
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

    /** The ad is unchanged, so the write sets its status, unless its sender may have missed something. */
    private Registration onSameAd(
            String creative, @Nullable Registration stored, Registration asked, boolean mayBeRepeat) {
        if (stored == null) {
            return asked.with(asked.status(), "");
        }
        boolean keepsStored = !isFresh
                && asked.status() != stored.status()
                && (dropsRejection(stored, asked)
                        || (!hasMark(stored, asked) && isLeftOver(creative, stored, asked, mayBeRepeat)));
        return asked.with(keepsStored ? stored.status() : asked.status(), stored.resetBy());
    }

    private static boolean dropsRejection(Registration stored, Registration asked) {
        return stored.status() == Approval.REJECTED && asked.status() == Approval.PENDING;
    }

    private static boolean hasMark(Registration stored, Registration asked) {
        return !stored.resetBy().isEmpty() && asked.resetBy().equals(stored.resetBy());
    }

    /** For example, a file changes an approved ad and still says "approved", and is then imported a second time. */
    private boolean isLeftOver(String creative, Registration stored, Registration asked, boolean mayBeRepeat) {
        boolean isRepeat = isRepeatOf(stored.resetBy());
        return switch (asked.status()) {
            case PENDING -> isRepeat;
            case APPROVED -> {
                if (!isRepeat && isBare(stored.resetBy())) {
                    throw new UnclearVerdictException(
                            creative, stored.exchange(), "may be the approval of the ad that it replaced");
                }
                yield isRepeat || mayHaveCarriedApproval(stored);
            }
            case REJECTED -> {
                if (!isRepeat || !mayBeRepeat || stored.status() == Approval.APPROVED) {
                    yield false;
                }
                repeatedRejection = new UnclearVerdictException(
                        creative,
                        stored.exchange(),
                        "may only repeat the write that changed the ad, which left it pending");
                yield true;
            }
        };
    }

    private boolean isRepeatOf(String mark) {
        return !mark.isEmpty() && mark.startsWith(digest());
    }

    private Registration reset(Registration asked, Approval carried) {
        return asked.with(Approval.PENDING, digest() + suffix(carried));
    }

    private static String suffix(Approval carried) {
        return "-" + Json.name(carried);
    }

    private static boolean mayHaveCarriedApproval(Registration stored) {
        return isBare(stored.resetBy()) || stored.resetBy().endsWith(suffix(Approval.APPROVED));
    }

    /** A mark from before format 8 is only a digest, which doesn't say what came along. */
    private static boolean isBare(String mark) {
        return mark.length() == 2 * DIGEST_BYTES;
    }

    private static Map<String, Registration> byExchange(List<Registration> all) {
        Map<String, Registration> found = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        all.forEach(each -> found.put(each.exchange(), each));
        return found;
    }

    /** Stored marks hold it, so it must never change. */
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
