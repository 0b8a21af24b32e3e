package org.tamberlane.exchange.campaigns;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tamberlane.exchange.Json;
import org.tamberlane.exchange.workload.Campaign;
import org.tamberlane.exchange.workload.WorkloadSpec;

/** A cluster's campaigns, as a run needs them before it starts. */
public record Campaigns(AdminClient admin) {
    private static final int CAMPAIGNS_PER_CALL = 40_000;
    private static final int CALLS_AT_ONCE = 64;

    private interface Source {
        InputStream open() throws IOException;
    }

    public boolean isEmpty() throws IOException {
        try (InputStream lines = admin.get("/v1/campaigns?limit=1")) {
            return lines.read() < 0;
        }
    }

    /** Creates or replaces them, with the workload's groups, and returns the time that the admin API took. */
    public Duration load(List<Campaign> campaigns, WorkloadSpec workload) throws IOException {
        var groups = Groups.of(campaigns, workload.groupBudgetShare());
        put(groups.bodyByPath());
        long nanos = 0;
        for (List<Campaign> batch : campaigns.stream()
                .gather(Gatherers.windowFixed(CAMPAIGNS_PER_CALL))
                .toList()) {
            String lines = batch.parallelStream()
                    .map(campaign -> CampaignLines.inOrder(
                            campaign,
                            groups.orderByCampaign().get(campaign.id()),
                            workload.frequencyCap(),
                            workload.clickShare() > 0,
                            workload.feeShare()))
                    .collect(Collectors.joining());
            long startNanos = System.nanoTime();
            admin.write("POST", "/v1/campaigns", lines);
            nanos += System.nanoTime() - startNanos;
        }
        return Duration.ofNanos(nanos);
    }

    /** Saves the campaigns, their groups, their models and their spend so far for the audit, unless an earlier part of the record has. */
    public void saveTo(Path record) throws IOException {
        Files.createDirectories(record);
        download(this::groups, record.resolve("groups.jsonl"));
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

    private void put(Map<String, String> bodyByPath) throws IOException {
        try {
            bodyByPath.entrySet().stream()
                    .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, group -> {
                        try {
                            admin.write("PUT", group.getKey(), group.getValue());
                            return group;
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    }))
                    .forEach(_ -> {});
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** As JSON Lines. The last release has no such routes, and no groups. */
    private InputStream groups() throws IOException {
        var lines = new StringBuilder();
        boolean hasRoutes;
        try (InputStream calls = admin.get("/v1/openapi.yaml")) {
            hasRoutes = new String(calls.readAllBytes(), StandardCharsets.UTF_8).contains("/v1/orders:");
        }
        for (String kind : List.of("advertisers", "orders")) {
            for (String after = hasRoutes ? "" : null; after != null; ) {
                try (InputStream body = admin.get(
                        "/v1/" + kind + "?limit=1000&after=" + URLEncoder.encode(after, StandardCharsets.UTF_8))) {
                    JsonNode page = Json.MAPPER.readTree(body);
                    page.required(kind).forEach(group -> lines.append(group).append('\n'));
                    after = page.required("next").textValue();
                }
            }
        }
        return new ByteArrayInputStream(lines.toString().getBytes(StandardCharsets.UTF_8));
    }

    private void download(String path, Path file) throws IOException {
        download(() -> admin.get(path), file);
    }

    private static void download(Source source, Path file) throws IOException {
        if (Files.exists(file)) {
            return;
        }
        Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), "download", ".tmp");
        try (InputStream lines = source.open()) {
            Files.copy(lines, draft, StandardCopyOption.REPLACE_EXISTING);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
