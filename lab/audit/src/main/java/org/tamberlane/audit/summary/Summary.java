package org.tamberlane.audit.summary;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.tamberlane.audit.admin.CampaignDay;
import org.tamberlane.audit.admin.FleetNode;
import org.tamberlane.audit.witness.Event;
import org.tamberlane.audit.witness.Events;

/** All that an audit needs of one or more records. It is made where a record lies, and stored as gzipped JSON. */
public record Summary(
        int version,
        List<Run> runs,
        long end,
        Events events,
        Answers answers,
        List<Account> accounts,
        List<Account> groups,
        List<ListedWin> listedWins,
        Gaps gaps) {
    static final int VERSION = 1;

    public Summary {
        gaps = Objects.requireNonNullElse(gaps, Gaps.NONE);
        groups = Objects.requireNonNullElse(groups, List.of());
        if (version != VERSION) {
            throw new IllegalArgumentException("a summary of version " + version + ", but this build reads " + VERSION);
        }
    }

    public static Summary read(Path file) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            return new ObjectMapper().readValue(in, Summary.class);
        }
    }

    public void write(Path file) throws IOException {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            new ObjectMapper().writeValue(out, this);
        }
    }

    /** The parts must not be used afterwards. Budgets at the start are taken from the earliest. */
    public static Summary merge(List<Summary> parts) {
        List<Run> runs = new ArrayList<>();
        List<Event> events = new ArrayList<>();
        Answers answers = new Answers();
        Map<CampaignDay, Account> accounts = new HashMap<>();
        Map<CampaignDay, Account> groups = new HashMap<>();
        List<ListedWin> listedWins = new ArrayList<>();
        for (Summary part :
                parts.stream().sorted(Comparator.comparingLong(Summary::start)).toList()) {
            runs.addAll(part.runs);
            events.addAll(part.events.all());
            answers.addAll(part.answers);
            part.accounts.forEach(account -> accounts.merge(account.campaignDay, account, Account::addAll));
            part.groups.forEach(group -> groups.merge(group.campaignDay, group, Account::addAll));
            listedWins.addAll(part.listedWins);
        }
        return new Summary(
                VERSION,
                runs.stream().distinct().toList(),
                parts.stream().mapToLong(Summary::end).max().orElseThrow(),
                Events.of(events.stream().distinct().toList()),
                answers,
                List.copyOf(accounts.values()),
                List.copyOf(groups.values()),
                listedWins,
                parts.stream().map(Summary::gaps).reduce(Gaps.NONE, Gaps::plus));
    }

    public Summary with(List<Event> moreEvents, Gaps moreGaps) {
        return new Summary(
                version,
                runs,
                end,
                events.plus(moreEvents),
                answers,
                accounts,
                groups,
                listedWins,
                gaps.plus(moreGaps));
    }

    /** With the scope of each fault that was named only by its target. */
    public Summary among(List<FleetNode> nodes) {
        List<Event> placed = events.all().stream()
                .map(event -> event instanceof Event.Fault fault ? fault.among(nodes) : event)
                .toList();
        return new Summary(version, runs, end, Events.of(placed), answers, accounts, groups, listedWins, gaps);
    }

    public long start() {
        return runs.stream().mapToLong(Run::start).min().orElseThrow();
    }

    public long windowNanos() {
        return runs.getFirst().windowNanos();
    }

    public long leaseNanos() {
        return runs.getFirst().leaseNanos();
    }
}
