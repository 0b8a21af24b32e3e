package org.tamberlane.admin.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.admin.shard.Seen;
import org.tamberlane.node.web.WebRequest;

/** The answer to one request. */
public final class Reply {
    private static final long MAX_DISCARDED_BYTES = 256L << 20;

    private final WebRequest request;
    private final Client client;
    private final Admission.Ticket ticket;
    private final Seen seen;
    private boolean started;
    private @Nullable Http10Body http10Body;

    Reply(WebRequest request, Client client, Admission.Ticket ticket, Seen seen) {
        this.seen = seen;
        this.request = request;
        this.client = client;
        this.ticket = ticket;
        header("X-Content-Type-Options", "nosniff");

        header("Cache-Control", "no-store");
    }

    public void header(String name, String value) {
        request.setAnswerHeader(name, value);
    }

    public void json(int status, JsonNode body) throws IOException {
        send(status, "application/json", line(body));
    }

    public void noContent() throws IOException {
        send(204, "text/plain", new byte[0]);
    }

    public void send(int status, String contentType, byte[] body) throws IOException {
        start(status, contentType, body.length).write(body);
    }

    /**
     * Starts a 200 of unknown length, which makes a read a download. The client is told that the answer is whole only
     * if the route's handler returns.
     */
    public OutputStream stream(String contentType) throws IOException {
        if (ticket.lane() == Lane.READ) {
            ticket.moveTo(Lane.DOWNLOAD, 0);
        }
        if (!request.isHttp10()) {
            return start(200, contentType, WebRequest.UNKNOWN_LENGTH);
        }
        http10Body = new Http10Body(length -> start(200, contentType, length));
        return http10Body;
    }

    /** JSON and a line end. */
    public static byte[] line(JsonNode json) {
        return (json + "\n").getBytes(UTF_8);
    }

    /** Once the handler has returned. */
    void finish() throws IOException {
        if (http10Body != null) {
            http10Body.finish();
        }
    }

    void release() throws IOException {
        ticket.close();
        if (http10Body != null) {
            http10Body.discard();
        }
    }

    Seen seen() {
        return seen;
    }

    InputStream request() {
        return client.request();
    }

    boolean started() {
        return started;
    }

    void refuse(Problem problem) throws IOException {
        if (problem.status() == Problem.Status.UNAVAILABLE) {
            header("Retry-After", "1");
        }
        send(problem.status().code(), "application/problem+json", line(problem.json()));
        request.releaseConnection();
        discardRequest();
    }

    /** Many clients read no answer until they have sent everything, and closing on them would lose it. */
    private void discardRequest() throws IOException {
        if (request.body().read() < 0) {
            return;
        }
        byte[] scrap = new byte[8192];
        long discarded = 0;
        for (int count = 0; count >= 0 && discarded < MAX_DISCARDED_BYTES; discarded += count) {
            count = request.body().read(scrap);
        }
    }

    private OutputStream start(int status, String contentType, long length) throws IOException {
        started = true;
        // A client that is slow to read must keep no other edit out.
        ticket.leaveRoom();
        header("Content-Type", contentType);
        Position position = seen.position();
        if (position != null) {
            header(Position.HEADER, position.text());
        }
        return client.answer(status, length);
    }
}
