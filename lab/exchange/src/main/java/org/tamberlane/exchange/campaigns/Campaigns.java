package org.tamberlane.exchange.campaigns;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tamberlane.exchange.Json;
import org.tamberlane.exchange.workload.Campaign;

/** A cluster's campaigns, as a run needs them before it starts. */
public record Campaigns(AdminClient admin) {
    private static final int CAMPAIGNS_PER_CALL = 40_000;

    public boolean isEmpty() throws IOException {
        try (InputStream lines = admin.get("/v1/campaigns?limit=1")) {
            return lines.read() < 0;
        }
    }

    /** Creates or replaces them, and returns the time that the admin API took. */
    public Duration load(List<Campaign> campaigns) throws IOException {
        long nanos = 0;
        for (List<Campaign> batch : campaigns.stream()
                .gather(Gatherers.windowFixed(CAMPAIGNS_PER_CALL))
                .toList()) {
            String lines = batch.parallelStream().map(CampaignLines::line).collect(Collectors.joining());
            long startNanos = System.nanoTime();
            admin.write("POST", "/v1/campaigns", lines);
            nanos += System.nanoTime() - startNanos;
        }
        return Duration.ofNanos(nanos);
    }

    /** Saves the campaigns, their models and their spend so far for the audit, unless an earlier part of the record has. */
    public void saveTo(Path record) throws IOException {
        Files.createDirectories(record);
        download("/v1/campaigns", record.resolve("campaigns.jsonl"));
        download("/v1/spend", record.resolve("spend.jsonl"));
        try (Stream<String> lines = Files.lines(record.resolve("campaigns.jsonl"))) {
            for (String line : lines.filter(each -> each.contains("bid_model")).toList()) {
                String model = Json.MAPPER.readTree(line).path("bid_model").asText();
                if (!model.isEmpty()) {
                    download("/v1/models", record.resolve("models.jsonl"));
                    download("/v1/models/" + model + "/rows", record.resolve("model-" + model + ".jsonl"));
                }
            }
        }
    }

    private void download(String path, Path file) throws IOException {
        if (Files.exists(file)) {
            return;
        }
        Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), "download", ".tmp");
        try (InputStream lines = admin.get(path)) {
            Files.copy(lines, draft, StandardCopyOption.REPLACE_EXISTING);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
