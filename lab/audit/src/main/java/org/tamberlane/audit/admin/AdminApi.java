package org.tamberlane.audit.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Calls the admin API as any client would. After a failure it turns to the next address. */
public final class AdminApi implements Ledger {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration DOWNLOAD_TIMEOUT = Duration.ofSeconds(20);
    private static final ObjectMapper JSON = new ObjectMapper();

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<URI> addresses;
    private final String token;
    private volatile int current;

    public AdminApi(List<URI> addresses, String token) {
        this.addresses = List.copyOf(addresses);
        this.token = token;
    }

    /** Tries one address only, so that the caller knows when the attempt that succeeded was sent. */
    public void patch(String campaign, String mergePatch) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .header("Content-Type", "application/merge-patch+json")
                .method("PATCH", HttpRequest.BodyPublishers.ofString(mergePatch));
        send(request, "/v1/campaigns/" + campaign, CALL_TIMEOUT).close();
    }

    /** Tries one address only. */
    public Spend spend(String campaign) throws IOException {
        try (InputStream body = send(HttpRequest.newBuilder(), "/v1/campaigns/" + campaign + "/spend", CALL_TIMEOUT)) {
            return Spend.from(JSON.readTree(body));
        }
    }

    @Override
    public List<Spend> spend(LocalDate from, LocalDate to) throws IOException {
        List<Spend> days = new ArrayList<>();
        forEachLine("/v1/spend?from=" + from + "&to=" + to, line -> days.add(Spend.from(line)));
        return days;
    }

    @Override
    public void forEachWin(Consumer<WinLine> reader) throws IOException {
        forEachLine("/v1/wins", line -> reader.accept(WinLine.from(line)));
    }

    private void forEachLine(String path, Consumer<JsonNode> reader) throws IOException {
        try (MappingIterator<JsonNode> lines = JSON.readerFor(JsonNode.class).readValues(download(path))) {
            while (lines.hasNextValue()) {
                reader.accept(lines.nextValue());
            }
        }
    }

    private InputStream download(String path) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return send(HttpRequest.newBuilder().header("Accept", "application/x-ndjson"), path, DOWNLOAD_TIMEOUT);
            } catch (IOException failure) {
                if (attempt == addresses.size()) {
                    throw failure;
                }
            }
        }
    }

    private InputStream send(HttpRequest.Builder request, String path, Duration timeout) throws IOException {
        int tried = current;
        URI uri = addresses.get(tried).resolve(path);
        try {
            HttpResponse<InputStream> response = http.send(
                    request.uri(uri)
                            .timeout(timeout)
                            .header("Authorization", "Bearer " + token)
                            .build(),
                    HttpResponse.BodyHandlers.ofInputStream());
            if (response.statusCode() / 100 == 2) {
                return response.body();
            }
            try (InputStream body = response.body()) {
                throw new IOException(
                        response.statusCode() + " " + new String(body.readAllBytes(), StandardCharsets.UTF_8));
            }
        } catch (IOException failure) {
            current = (tried + 1) % addresses.size();
            throw new IOException(uri + " failed: " + failure, failure);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while calling " + uri);
        }
    }
}
