package org.tamberlane.books;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.pacing.BiddingHours;
import org.tamberlane.books.pacing.DayMoney;
import org.tamberlane.books.pacing.Plan;
import org.tamberlane.books.state.CampaignBook;

/** A replica in a process of its own, for a JVM that was started with {@link Rules}. */
public final class OtherJdk {
    private static final String ONLY_ZONE = "America/New_York";

    private OtherJdk() {}

    public static void main(String[] arguments) throws IOException {
        System.out.println(ZoneId.getAvailableZoneIds() + " "
                + ZoneId.of(ONLY_ZONE).getRules().getOffset(Instant.EPOCH));
        System.out.println(replay(Path.of(arguments[0])));
    }

    /** Applies a log, with a restart after each command, and describes the books and plans at every step. */
    static String replay(Path log) throws IOException {
        var books = new Books();
        var history = new StringBuilder();
        for (Command command : CommandCodec.decode(Files.readAllBytes(log)).commands()) {
            books.apply(List.of(command), _ -> {});
            var snapshot = new ByteArrayOutputStream();
            books.capture().writeTo(snapshot);
            books = Books.read(new ByteArrayInputStream(snapshot.toByteArray()));
            history.append(HexFormat.of().formatHex(snapshot.toByteArray()));
            for (CampaignBook book : books.state().campaigns()) {
                history.append(Plan.fromOpening(
                                DayMoney.of(book, books.state().timeline(), books.estimator()),
                                new BiddingHours(BiddingHours.Schedule.of(book)),
                                null)
                        .shareSpentBy(books.reports().wallMillis()));
            }
        }
        return history.toString();
    }

    /** Knows one zone, and is wrong about it. */
    public static final class Rules extends ZoneRulesProvider {
        private static final ZoneRules WRONG = ZoneRules.of(ZoneOffset.ofHours(9));

        @Override
        protected Set<String> provideZoneIds() {
            return Set.of(ONLY_ZONE);
        }

        @Override
        protected ZoneRules provideRules(String zoneId, boolean forCaching) {
            return WRONG;
        }

        @Override
        protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
            return new TreeMap<>(Map.of("2999a", WRONG));
        }
    }
}
