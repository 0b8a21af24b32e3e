package org.tamberlane.admin.campaigns;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.tamberlane.admin.http.Advertisers;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.EditKeys;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.campaign.file.Row;
import org.tamberlane.campaign.json.InvalidFieldException;

/**
 * A small file under an idempotency key. Each shard's rows are one command with a key of its own, as are those of them that
 * must be sent again. So a repeat can tell which rows have been made, whatever has happened to their campaigns since.
 *
 * @param isOne false for any other file
 */
record KeyedFile(Shards shards, Writer writer, Tally tally, boolean isOne) {
    static long keyOf(Call call, List<Row> rows) {
        return EditKeys.ofRows(call, rows.stream().map(Row::json).toList());
    }

    /** Counts the rows that this node's replicas know to have been made, and returns the others. */
    List<Row> unmade(List<Row> rows) {
        if (!isOne) {
            return rows;
        }
        Map<Shard, List<Row>> byShard;
        try {
            byShard = rows.stream().collect(Collectors.groupingBy(row -> shards.of(idOf(row))));
        } catch (InvalidFieldException _) {
            // Its check will say so.
            return rows;
        }
        return byShard.entrySet().stream()
                .flatMap(each -> unmade(each.getKey(), each.getValue()).stream())
                .sorted(Comparator.comparingInt(Row::number))
                .toList();
    }

    private List<Row> unmade(Shard shard, List<Row> rows) {
        long key = keyOf(writer.call(), rows);
        if (rows.isEmpty() || !shard.read(books -> books.state().knowsKey(key))) {
            return rows;
        }
        var probe = new EditCommand.Edit(
                writer.call().actor(),
                rows.stream().map(row -> CampaignWrite.probe(idOf(row))).toList());
        List<WriteOutcome> outcomes = writer.outcomes(shard, shard.submit(probe.withKey(key)));
        Joinings.awaitMade(shards, rows);
        List<Row> left = new ArrayList<>();
        for (int i = 0; i < rows.size(); i++) {
            if (outcomes.get(i).stored()) {
                tally.add(outcomes.get(i));
            } else {
                left.add(rows.get(i));
            }
        }
        // None was stored only if the key has just been forgotten.
        return left.size() == rows.size() ? left : unmade(shard, left);
    }

    private static String idOf(Row row) {
        return new Edit(Edit.Mode.MERGE, row.json(), null, Advertisers.ALL).id();
    }
}
