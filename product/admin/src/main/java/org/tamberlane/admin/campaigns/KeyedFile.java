package org.tamberlane.admin.campaigns;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.tamberlane.admin.http.Advertisers;
import org.tamberlane.admin.http.ConditionalWrite;
import org.tamberlane.admin.http.EditKeys;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.VersionCondition;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.FileRows;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.state.RecentFiles.StoredRows;
import org.tamberlane.campaign.file.Row;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.escrow.wire.Format;

/**
 * A bulk edit's file, as far as its idempotency key goes. The books note each row that they store under the file's key, so a
 * repeat can tell which rows have been made, whatever has happened to their campaigns since.
 *
 * <p>Before {@link Format#KEYED_ROWS} they know only the keys of whole commands. So a small file is also one command for
 * each shard with a key of its own, as are those of its rows that must be sent again.
 */
final class KeyedFile {
    private static final int MOST_REWRITTEN_BYTES = 4 * Lane.SMALL_BYTES;

    private final Shards shards;
    private final Writer writer;
    private final ConditionalWrite write;
    private final Tally tally = new Tally();
    private final boolean isSmall;
    private final boolean notesRows;
    private final long key;
    private final int[] rowNumbers;

    /** @param digest of the file's bytes */
    KeyedFile(Writer writer, List<Row> rows, long fileBytes, String digest) {
        this.writer = writer;
        shards = writer.shards();
        write = writer.call().write();
        isSmall = write.isKeyed() && fileBytes <= Lane.SMALL_BYTES;
        notesRows = write.isKeyed() && shards.format() >= Format.KEYED_ROWS;
        key = write.key(rows.size() + " rows of " + digest);
        rowNumbers = rows.stream().mapToInt(Row::number).toArray();
    }

    Tally tally() {
        return tally;
    }

    /** Whether these rows go as one command for each shard. Such a file is as urgent as a single edit, and waits for no credit. */
    boolean goesWhole(List<Planned> plan) {
        return isSmall
                && plan.stream().mapToLong(Planned::rewrittenBytes).sum() <= MOST_REWRITTEN_BYTES
                && plan.stream().mapToLong(Planned::touchedBytes).sum() <= BulkCommit.IN_FLIGHT_TOUCHED_BYTES;
    }

    /** Throws if the books can't honour the key, and no fence keeps a repeat from loosening anything. */
    void requireRepeatable(List<Planned> plan) {
        if (write.isKeyed() && !notesRows && !goesWhole(plan) && !write.hasNamedFence()) {
            throw Problem.invalid(
                    EditKeys.HEADER,
                    "can't be honoured for so large an edit until `ledger upgrade`; send a Tamberlane-Fence too, or no key");
        }
    }

    /** The key of the command that has these rows of a file that {@link #goesWhole}. */
    long keyOf(List<Row> rows) {
        return write.key(rows.stream().map(Row::json).toList().toString());
    }

    FileRows placesOf(List<Row> rows) {
        return notesRows ? new FileRows(key, rows.stream().map(this::indexOf).toList()) : FileRows.NONE;
    }

    /** Counts the rows that this node's replicas know to have been made, and returns the others. */
    List<Row> unmade(List<Row> rows) {
        List<Row> left = notesRows ? unnoted(rows) : rows;
        if (!isSmall) {
            return left;
        }
        Map<Shard, List<Row>> byShard;
        try {
            byShard = left.stream().collect(Collectors.groupingBy(row -> shards.of(idOf(row))));
        } catch (InvalidFieldException _) {
            // Its check will say so.
            return left;
        }
        return byShard.entrySet().stream()
                .flatMap(each -> unmade(each.getKey(), each.getValue()).stream())
                .sorted(Comparator.comparingInt(Row::number))
                .toList();
    }

    private List<Row> unnoted(List<Row> rows) {
        List<StoredRows> byShard = shards.onEach(
                shard -> shard.read(books -> books.state().recentFiles().rowsOf(key)));
        List<Row> made = new ArrayList<>();
        List<Row> left = new ArrayList<>();
        for (Row row : rows) {
            int index = indexOf(row);
            byShard.stream()
                    .map(stored -> stored.outcomeOf(index))
                    .filter(Objects::nonNull)
                    .findAny()
                    .ifPresentOrElse(
                            outcome -> {
                                tally.add(outcome);
                                made.add(row);
                            },
                            () -> left.add(row));
        }
        Joinings.awaitMade(shards, made);
        return left;
    }

    private List<Row> unmade(Shard shard, List<Row> rows) {
        long commandKey = keyOf(rows);
        if (rows.isEmpty() || !shard.read(books -> books.state().knowsKey(commandKey))) {
            return rows;
        }
        var probe = new EditCommand.Edit(
                writer.call().actor(),
                rows.stream().map(row -> CampaignWrite.probe(idOf(row))).toList());
        List<WriteOutcome> outcomes = writer.outcomes(shard, shard.submit(probe.withKey(commandKey)));
        Joinings.awaitMade(shards, rows);
        List<Row> left = new ArrayList<>();
        for (int i = 0; i < rows.size(); i++) {
            if (outcomes.get(i).stored()) {
                tally.add(outcomes.get(i).kind());
            } else {
                left.add(rows.get(i));
            }
        }
        // None was stored only if the key has just been forgotten.
        return left.size() == rows.size() ? left : unmade(shard, left);
    }

    private int indexOf(Row row) {
        return Arrays.binarySearch(rowNumbers, row.number());
    }

    private static String idOf(Row row) {
        return new Edit(Edit.Mode.MERGE, row.json(), VersionCondition.NONE, Advertisers.ALL).id();
    }
}
