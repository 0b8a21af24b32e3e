package org.tamberlane.exchange.openrtb;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.protobuf.ProtobufMapper;
import com.fasterxml.jackson.dataformat.protobuf.schema.ProtobufSchema;
import com.fasterxml.jackson.dataformat.protobuf.schema.ProtobufSchemaLoader;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.tamberlane.exchange.Json;
import org.tamberlane.exchange.net.Text;

/** OpenRTB in protobuf, by libraries that the bidder does not use. */
public final class Protobuf {
    public static final String CONTENT_TYPE = "application/octet-stream";

    private static final ProtobufMapper MAPPER = new ProtobufMapper();
    private static final ProtobufSchema REQUEST = schema();

    private static final Map<Integer, String> BID_TEXTS =
            Map.of(1, "id", 2, "impid", 6, "adm", 9, "cid", 10, "crid", 22, "burl", 23, "lurl");
    private static final Map<Integer, String> BID_NUMBERS = Map.of(16, "w", 17, "h", 21, "exp", 33, "mtype");

    private Protobuf() {}

    /** Encodes, in place, the JSON request that starts at this position. */
    public static void encodeRequest(Text text, int from) {
        var bytes = new ByteArrayOutputStream(text.length() - from);
        try (JsonParser in = Json.MAPPER.createParser(text.bytes(), from, text.length() - from);
                JsonGenerator out = MAPPER.createGenerator(bytes)) {
            out.setSchema(REQUEST);
            in.nextToken();
            out.copyCurrentStructure(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        text.cutTo(from).add(ByteBuffer.wrap(bytes.toByteArray()));
    }

    /** Returns its JSON. Jackson's own parser of protobuf misreads nested lists. */
    public static JsonNode decodeResponse(byte[] bytes, int from, int to) throws IOException {
        UnknownFieldSet response = UnknownFieldSet.parseFrom(ByteString.copyFrom(bytes, from, to - from));
        ObjectNode json = texts(response, Map.of(1, "id", 4, "cur"));
        for (ByteString seat : parts(response, 2)) {
            ArrayNode bids = json.withArrayProperty("seatbid").addObject().putArray("bid");
            for (ByteString bid : parts(UnknownFieldSet.parseFrom(seat), 1)) {
                bids.add(decodeBid(UnknownFieldSet.parseFrom(bid)));
            }
        }
        return json;
    }

    private static JsonNode decodeBid(UnknownFieldSet bid) throws IOException {
        ObjectNode json = texts(bid, BID_TEXTS);
        BID_NUMBERS.forEach(
                (number, name) -> bid.getField(number).getVarintList().forEach(value -> json.put(name, value)));
        bid.getField(3)
                .getFixed64List()
                .forEach(bits -> json.put("price", BigDecimal.valueOf(Double.longBitsToDouble(bits))));
        parts(bid, 7).forEach(domain -> json.withArrayProperty("adomain").add(domain.toStringUtf8()));
        for (ByteString ext : parts(bid, 1014)) {
            for (ByteString token : parts(UnknownFieldSet.parseFrom(ext), 8)) {
                json.putObject("ext")
                        .set("event_notification_token", texts(UnknownFieldSet.parseFrom(token), Map.of(1, "payload")));
            }
        }
        return json;
    }

    private static ObjectNode texts(UnknownFieldSet message, Map<Integer, String> names) {
        ObjectNode json = Json.MAPPER.createObjectNode();
        names.forEach((number, name) -> parts(message, number).forEach(text -> json.put(name, text.toStringUtf8())));
        return json;
    }

    private static List<ByteString> parts(UnknownFieldSet message, int number) {
        return message.getField(number).getLengthDelimitedList();
    }

    private static ProtobufSchema schema() {
        try {
            return ProtobufSchemaLoader.std.load(Protobuf.class.getResource("played.proto"), "BidRequest");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
