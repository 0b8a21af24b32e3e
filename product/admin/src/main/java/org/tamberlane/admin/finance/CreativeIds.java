package org.tamberlane.admin.finance;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.history.CampaignChange;
import org.tamberlane.books.history.CampaignHistory;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.escrow.message.ShownBid;

/**
 * Finds the creatives of one shard's rows, for one report. An event has only a mark of its creative's id, and may come weeks after
 * the creative was replaced, so the campaign's earlier versions are searched too.
 */
final class CreativeIds {
    private static final int MOST_REMEMBERED = 50_000;

    private record Mark(String campaign, String text) {}

    private final Shard shard;
    private final Map<Mark, String> idByMark = new HashMap<>();

    CreativeIds(Shard shard) {
        this.shard = shard;
    }

    /** Empty if no version that is on record had it, as after a restore that lost the creative. */
    String of(WinRow row) {
        if (!row.isEvent()) {
            return row.bid().creative();
        }
        if (idByMark.size() == MOST_REMEMBERED) {
            idByMark.clear();
        }
        return idByMark.computeIfAbsent(new Mark(row.campaign(), row.bid().creative()), this::find);
    }

    private String find(Mark mark) {
        return shard.read(books -> books.reports().packedCampaign(mark.campaign))
                .flatMap(present -> findIn(present.offer(), mark))
                .or(() -> findReplaced(mark))
                .orElse("");
    }

    private Optional<String> findReplaced(Mark mark) {
        CampaignHistory history =
                shard.read(books -> books.reports().history(mark.campaign)).orElseThrow();
        for (CampaignChange change : history.changes(DayRange.ALL.first(), DayRange.ALL.last())) {
            for (CampaignChange.Settings settings : change.others()) {
                Optional<String> found = settings.hasDetails() ? findIn(settings.offer(), mark) : Optional.empty();
                if (found.isPresent()) {
                    return found;
                }
            }
        }
        return Optional.empty();
    }

    private static Optional<String> findIn(byte[] offer, Mark mark) {
        return CampaignCodec.decodeOffer(offer).creatives().stream()
                .map(Creative::id)
                .filter(id -> ShownBid.creativeMark(id).equals(mark.text))
                .findFirst();
    }
}
