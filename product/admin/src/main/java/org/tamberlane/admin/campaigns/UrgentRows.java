package org.tamberlane.admin.campaigns;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Advertisers;
import org.tamberlane.admin.http.VersionCondition;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.campaign.file.CampaignFile;
import org.tamberlane.campaign.file.Row;
import org.tamberlane.campaign.file.UnreadableFileException;
import org.tamberlane.campaign.json.InvalidFieldException;

/**
 * Embargoes the campaigns whose status or budgets a tiny file sets, from its arrival to its answer, as single edits do. Its
 * cuts then take hold although its check and its commit wait for a leader.
 */
public final class UrgentRows implements AutoCloseable {
    public static final int MOST_BYTES = 4 << 10;

    private static final int MOST_ROWS = 64;

    private final List<Shard.EmbargoedEdit> embargoes = new ArrayList<>();

    void embargo(Shards shards, Advertisers advertisers, CampaignFile type, byte[] file) throws IOException {
        for (String id : idsOfPossibleCuts(shards, type, file)) {
            Shard shard = shards.of(id);
            if (!advertisers.isLimited()
                    || shard.read(books -> books.reports().advertiserOf(id))
                            .map(advertisers::includes)
                            .orElse(true)) {
                embargoes.add(shard.embargo(id));
            }
        }
    }

    @Override
    public void close() {
        embargoes.forEach(Shard.EmbargoedEdit::close);
    }

    /** None if the file is faulty, which its check then says. */
    private static List<String> idsOfPossibleCuts(Shards shards, CampaignFile type, byte[] file) throws IOException {
        Predicate<String> isStored = id ->
                shards.of(id).read(books -> books.reports().packedCampaign(id).isPresent());
        try {
            List<String> ids = type.read(new ByteArrayInputStream(file), isStored, _ -> {}).stream()
                    .map(Row::json)
                    .filter(json ->
                            Stream.of("status", "daily_budget", "total_budget").anyMatch(json::has))
                    .map(json -> new Edit(Edit.Mode.MERGE, json, VersionCondition.NONE, Advertisers.ALL).id())
                    .distinct()
                    .toList();
            return ids.size() <= MOST_ROWS ? ids : List.of();
        } catch (InvalidFieldException | UnreadableFileException _) {
            return List.of();
        }
    }
}
