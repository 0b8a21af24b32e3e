package org.tamberlane.admin.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.file.UnreadableFileException;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.UnclearVerdictException;

/** A refused call, as an RFC 9457 problem document. */
public final class Problem extends RuntimeException {
    /** The statuses of refusals. */
    public enum Status {
        BAD_REQUEST(400, "Bad Request"),
        UNAUTHORIZED(401, "Unauthorized"),
        FORBIDDEN(403, "Forbidden"),
        NOT_FOUND(404, "Not Found"),
        METHOD_NOT_ALLOWED(405, "Method Not Allowed"),
        CONFLICT(409, "Conflict"),
        GONE(410, "Gone"),
        STALE(412, "Precondition Failed"),
        TOO_LARGE(413, "Content Too Large"),
        UNSUPPORTED_TYPE(415, "Unsupported Media Type"),
        INTERNAL_ERROR(500, "Internal Server Error"),
        UNAVAILABLE(503, "Service Unavailable"),
        FULL(507, "Insufficient Storage");

        private final int code;
        private final String title;

        Status(int code, String title) {
            this.code = code;
            this.title = title;
        }

        public int code() {
            return code;
        }
    }

    /** A message may quote a user's text, and a bulk edit keeps a thousand. */
    private static final int MAX_QUOTED_CHARS = 1_000;

    private final Status status;
    private final ObjectNode json;

    public Problem(Status status, String detail) {
        super(detail, null, false, false);
        this.status = status;
        this.json = Json.MAPPER
                .createObjectNode()
                .put("type", "about:blank")
                .put("title", status.title)
                .put("status", status.code)
                .put("detail", detail);
    }

    /** {@code reason} reads on from the name of the field or parameter. */
    public static Problem invalid(String field, String reason) {
        return new Problem(Status.BAD_REQUEST, field + " " + reason).about(field);
    }

    /** Refuses an upload with nothing in it, which would replace something. */
    public static Problem wouldEmpty(String reason) {
        return new Problem(
                        Status.CONFLICT,
                        reason + ", so nothing was changed; to empty it, add force=true (--yes in a command)")
                .about("force");
    }

    public static Problem noCampaign(String id) {
        return new Problem(Status.NOT_FOUND, "there is no campaign with the id '" + id + "'").about("id");
    }

    public static Problem noGroup(GroupId id) {
        return new Problem(Status.NOT_FOUND, "there is no " + id).about("id");
    }

    /** The problem that an exception stands for. One that stands for none is a bug, and is thrown again. */
    public static Problem of(RuntimeException e) {
        String message = String.valueOf(e.getMessage());
        return switch (e) {
            case Problem problem -> problem;
            case InvalidFieldException invalid ->
                new Problem(
                                invalid instanceof UnclearVerdictException ? Status.CONFLICT : Status.BAD_REQUEST,
                                shortened(message))
                        .about(shortened(invalid.field()));
            case UnreadableFileException _ -> new Problem(Status.BAD_REQUEST, message);
            case UnavailableException _, CrowdedException _ ->
                new Problem(Status.UNAVAILABLE, message + "; it is safe to repeat the call");
            default -> throw e;
        };
    }

    private static String shortened(String text) {
        int half = MAX_QUOTED_CHARS / 2;
        return text.length() <= MAX_QUOTED_CHARS
                ? text
                : text.substring(0, half) + "..." + text.substring(text.length() - half);
    }

    /** Names the field at fault, unless it is the whole document. */
    public Problem about(String field) {
        if (!field.isEmpty()) {
            json.put("field", field);
        }
        return this;
    }

    public Problem with(String member, JsonNode value) {
        json.set(member, value);
        return this;
    }

    public Problem with(String member, long value) {
        json.put(member, value);
        return this;
    }

    public Status status() {
        return status;
    }

    public String detail() {
        return json.path("detail").asText();
    }

    public ObjectNode json() {
        return json;
    }
}
