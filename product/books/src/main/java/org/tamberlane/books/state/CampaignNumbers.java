package org.tamberlane.books.state;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.tamberlane.escrow.quorum.EditScope;

/** The numbers of a shard's campaigns, by id. Any thread may read it, so an edit is held without waiting for the books. */
public final class CampaignNumbers {
    private final Map<String, Integer> numberById = new ConcurrentHashMap<>();

    public EditScope scopeOf(String id) {
        // Counted first, so that a campaign which is created meanwhile is not below the count.
        int known = numberById.size();
        Integer number = numberById.get(id);
        return number == null ? EditScope.unknownCampaign(known) : EditScope.campaign(number);
    }

    /** In the order of their numbers. */
    void add(String id, int number) {
        numberById.put(id, number);
    }
}
