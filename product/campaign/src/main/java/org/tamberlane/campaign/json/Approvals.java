package org.tamberlane.campaign.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Crid;
import org.tamberlane.campaign.Serving.Approval;
import org.tamberlane.campaign.Serving.Registration;
import org.tamberlane.campaign.codec.PackedCampaign;

/**
 * An exchange's verdict is on one ad, so a write that changes the ad leaves it pending everywhere, whatever status the write
 * carries along. Its repeat finds the ad unchanged and would pass for an approval, so the write's digest is kept to know it by.
 */
public final class Approvals {
    private static final int DIGEST_BYTES = 8;

    private Approvals() {}

    /**
     * What a write leaves of the approvals that it asks for.
     *
     * @param isFresh its sender is known to have read {@code stored}, so it is no repeat
     */
    public static PackedCampaign after(
            ObjectNode write, boolean isFresh, PackedCampaign stored, PackedCampaign wanted) {
        if (write.path("creatives").valueStream().noneMatch(creative -> creative.hasNonNull("exchanges"))) {
            return wanted;
        }
        Map<String, Creative> earlier = new HashMap<>();
        stored.unpack().offer().creatives().forEach(creative -> earlier.put(creative.id(), creative));
        Campaign campaign = wanted.unpack();
        String digest = digest(write);
        var crid = new Crid();
        List<Creative> creatives = new ArrayList<>();
        for (Creative creative : campaign.offer().creatives()) {
            Creative before = earlier.getOrDefault(creative.id(), creative);
            boolean changed = !crid.of(campaign.id(), before).equals(crid.of(campaign.id(), creative));
            List<Registration> exchanges = new ArrayList<>();
            for (Registration asked : creative.serving().exchanges()) {
                String resetBy = changed ? digest : resetBy(before, asked.exchange());
                boolean pending = changed || asked.status() == Approval.PENDING || (resetBy.equals(digest) && !isFresh);
                exchanges.add(pending ? asked.pendingAfter(resetBy) : asked);
            }
            creatives.add(creative.withServing(creative.serving().withExchanges(exchanges)));
        }
        return PackedCampaign.of(
                campaign.withOffer(campaign.offer().withDetails(campaign.offer().targeting(), creatives)));
    }

    private static String resetBy(Creative creative, String exchange) {
        return creative.serving().exchanges().stream()
                .filter(each -> each.exchange().equals(exchange))
                .map(Registration::resetBy)
                .findAny()
                .orElse("");
    }

    /** It leaves out the values of other fields: a file that is sent again with a new budget approves nothing either. */
    private static String digest(ObjectNode write) {
        ObjectNode shape = Json.MAPPER.createObjectNode();
        write.fieldNames().forEachRemaining(shape::putNull);
        shape.set("version", write.get("version"));
        shape.set("creatives", write.get("creatives"));
        return HexFormat.of()
                .formatHex(Crid.sha256().digest(ServingJson.sorted(shape).getBytes(UTF_8)), 0, DIGEST_BYTES);
    }
}
