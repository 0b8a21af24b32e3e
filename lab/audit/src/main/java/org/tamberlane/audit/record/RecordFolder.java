package org.tamberlane.audit.record;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tamberlane.audit.admin.FactorTable;
import org.tamberlane.audit.admin.GroupTerms;
import org.tamberlane.audit.admin.PriceRules;
import org.tamberlane.audit.admin.Spend;
import org.tamberlane.audit.admin.Terms;
import org.tamberlane.audit.summary.Detail;
import org.tamberlane.audit.summary.Gaps;
import org.tamberlane.audit.summary.Run;
import org.tamberlane.audit.summary.Summary;
import org.tamberlane.audit.witness.Event;
import org.tamberlane.audit.witness.Events;
import org.tamberlane.exchange.Json;
import org.tamberlane.exchange.record.Part;
import org.tamberlane.exchange.record.Recording;

/** A record's folder: what the exchange saw, the campaigns and their spend at its start, and what witnesses saw. */
public record RecordFolder(
        Recording recording,
        Map<String, Terms> campaignsById,
        Map<String, PriceRules> priceRulesById,
        Map<String, Long> chargedByCampaign,
        Events events,
        Caps caps) {

    public static RecordFolder open(Path folder) throws IOException {
        Recording recording = Recording.open(folder);
        Map<String, FactorTable> models = readModels(folder);
        Map<String, GroupTerms> groups = new HashMap<>();
        if (Files.exists(folder.resolve("groups.jsonl"))) {
            forEachLine(folder.resolve("groups.jsonl"), json -> {
                GroupTerms group = GroupTerms.from(json);
                groups.put(group.name(), group);
            });
        }
        Map<String, Terms> campaigns = new HashMap<>();
        Map<String, PriceRules> priceRules = new HashMap<>();
        forEachLine(folder.resolve("campaigns.jsonl"), json -> {
            Terms campaign = Terms.from(json, groups);
            campaigns.put(campaign.id(), campaign);
            PriceRules.from(json, models).ifPresent(rules -> priceRules.put(campaign.id(), rules));
        });
        Map<String, Long> charged = new HashMap<>();
        forEachLine(folder.resolve("spend.jsonl"), json -> {
            Spend spend = Spend.from(json);
            charged.put(spend.campaign(), spend.charged());
        });
        var caps = new Caps();
        if (Files.exists(folder.resolve("groups.jsonl"))) {
            forEachLine(folder.resolve("groups.jsonl"), caps::addGroup);
        }
        forEachLine(folder.resolve("campaigns.jsonl"), caps::addCampaign);
        return new RecordFolder(recording, campaigns, priceRules, charged, Events.read(folder), caps);
    }

    public RecordFolder with(List<Event> told) {
        return new RecordFolder(recording, campaignsById, priceRulesById, chargedByCampaign, events.plus(told), caps);
    }

    public long start() {
        return 1000
                * recording.parts().stream().mapToLong(Part::startMicros).min().orElseThrow();
    }

    public long chargedAtStart(String campaign) {
        return chargedByCampaign.getOrDefault(campaign, 0L);
    }

    /** Reads the lanes in parallel. */
    public Summary summarise(long windowNanos, long leaseNanos, Detail detail) throws IOException {
        record Lane(Part part, int number) {}
        List<Lane> lanes = recording.parts().stream()
                .flatMap(part -> IntStream.range(0, part.lanes()).mapToObj(number -> new Lane(part, number)))
                .toList();
        Detail perLane = new Detail(detail.stepsPerCampaign(), detail.plainWinsListed() / lanes.size());
        try {
            Summary summary = Summary.merge(lanes.parallelStream()
                            .map(lane -> {
                                Part part = lane.part();
                                Run run = new Run(
                                        part.requestIdPrefix(), part.startMicros() * 1000, windowNanos, leaseNanos);
                                return new LaneReader(this, part, run, perLane).summarise(lane.number());
                            })
                            .toList())
                    .with(List.of(), events.faults().isEmpty() ? Gaps.NONE : GapFinder.find(this));
            caps.check(recording, summary.answers());
            return summary;
        } catch (UncheckedIOException failure) {
            throw new IOException(failure.getMessage(), failure);
        }
    }

    /** The record has the rows of those that its campaigns name. */
    private static Map<String, FactorTable> readModels(Path folder) throws IOException {
        Map<String, FactorTable> models = new HashMap<>();
        if (Files.exists(folder.resolve("models.jsonl"))) {
            forEachLine(
                    folder.resolve("models.jsonl"),
                    json -> models.put(json.required("name").asText(), new FactorTable(json)));
        }
        for (Map.Entry<String, FactorTable> model : models.entrySet()) {
            Path rows = folder.resolve("model-" + model.getKey() + ".jsonl");
            if (Files.exists(rows)) {
                forEachLine(rows, model.getValue()::add);
            }
        }
        return models;
    }

    private static void forEachLine(Path file, Consumer<JsonNode> reader) throws IOException {
        if (!Files.exists(file)) {
            throw new IOException(
                    file + " is missing; `tamberlane exchange` writes it when it can reach the admin API");
        }
        try (MappingIterator<JsonNode> lines =
                Json.MAPPER.readerFor(JsonNode.class).readValues(file.toFile())) {
            while (lines.hasNextValue()) {
                reader.accept(lines.nextValue());
            }
        }
    }
}
