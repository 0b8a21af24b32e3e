package org.tamberlane.admin.campaigns;

import java.time.Duration;
import java.util.List;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.json.InvalidFieldException;

/** A store of users is rebuilt from the win log, so no cap may reach further back than that does. */
public final class CapLengths {
    private CapLengths() {}

    /** A write that lengthens no cap passes, so that a pause or a cut is valid on whatever is stored. */
    public static void requireRetained(List<FrequencyCap> stored, List<FrequencyCap> wanted, Shards shards) {
        Duration longest = FrequencyCap.longestOf(wanted);
        if (longest.compareTo(FrequencyCap.longestOf(stored)) <= 0) {
            return;
        }
        Shard first = shards.all().getFirst();
        if (longest.compareTo(retentionOf(first)) > 0) {
            first.catchUpOrRefuse(); // It may just have been raised.
        }
        Duration retention = retentionOf(first);
        if (longest.compareTo(retention) > 0) {
            int place = wanted.stream().map(FrequencyCap::duration).toList().indexOf(longest);
            throw new InvalidFieldException(
                    "frequency_caps[" + place + "].per",
                    "must not be longer than the fleet's win_retention of "
                            + retention.toHours()
                            + "h, since caps count the wins that are kept");
        }
    }

    public static Duration retentionOf(Shard shard) {
        long millis = shard.read(books -> books.state().timeline().settings().winRetentionMillis());
        return millis == 0 ? FrequencyCap.LONGEST : Duration.ofMillis(millis);
    }
}
