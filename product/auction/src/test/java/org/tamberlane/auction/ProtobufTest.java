package org.tamberlane.auction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProtobufTest {
    private static final int ROUNDS = Integer.getInteger("rounds", 3_000);
    private static final List<String> TEXTS =
            List.of(("|1|0|d1|s1|USA|US-CA|CA|San José|USD|EUR|IAB3|IAB3-1|IAB12|acme.example|bad.example|en|de"
                            + "|video/mp4|audio/mp4|image/png|1YYN|1---|DBABMA~x|{\"assets\":[]}|a,b|\"\\\n😀")
                    .split("\\|"));
    private static final List<Integer> INTS =
            List.of(-1, 0, 1, 2, 3, 4, 9, 15, 30, 250, 300, 627, 1200, 3600, Integer.MAX_VALUE);
    private static final List<Double> DOUBLES = List.of(
            0.0,
            0.1,
            1.0,
            2.0,
            Math.nextUp(2.0),
            Math.nextDown(3.0),
            3.0,
            4.0,
            4.000000001,
            4.5,
            7.0,
            -1.0,
            1e-30,
            1.799064e12,
            1e300);

    private final Market json = RequestFuzzer.newMarket();
    private final Market protobuf = RequestFuzzer.newMarket();

    @Test
    void itsDeadlineIsRead() throws IOException {
        FieldDescriptor tmax = Protos.REQUEST.findFieldByName("tmax");

        protobuf.answerProtobuf(
                seed("banner").toBuilder().setField(tmax, 37).buildPartial().toByteArray());

        assertThat(protobuf.auctioneer.tmaxMillis(protobuf.exchange)).isEqualTo(37);
    }

    @ParameterizedTest
    @CsvSource({"banner, audience deal", "media, video audio", "native, native native"})
    void itDecidesAndAnswersAsItsJsonDoes(String name, String usualBidders) throws IOException {
        var random = new SplittableRandom(name.hashCode());
        Message seed = seed(name);
        Set<String> answers = new HashSet<>();
        for (int round = 0; round < ROUNDS; round++) {
            Message request = seed;
            for (int changes = random.nextInt(40); changes > 0; changes--) {
                request = changed(request, random);
            }
            answers.add(requireSame(request, request.toByteArray()));
        }
        assertThat(answers)
                .contains(usualBidders, "NO_FUNDED_MATCH", "400: the request has no id")
                .hasSizeGreaterThan(8);
    }

    @ParameterizedTest
    @ValueSource(strings = {"banner", "media", "native"})
    void twoMessagesInARowMerge(String name) throws IOException {
        var random = new SplittableRandom(name.hashCode());
        Message seed = seed(name);
        Message rest = seed.toBuilder()
                .clearField(Protos.REQUEST.findFieldByName("imp"))
                .buildPartial();
        for (int round = 0; round < ROUNDS / 10; round++) {
            var bytes = new ByteArrayOutputStream();
            seed.writeTo(bytes);
            // A request that has both a site and an app is held to both, and not to the last.
            FieldDescriptor part = Protos.REQUEST.findFieldByName(pick(List.of("device", "user", "regs"), random));
            rest.toBuilder()
                    .setField(part, changed((Message) rest.getField(part), random))
                    .buildPartial()
                    .writeTo(bytes);
            requireSame(Protos.parse(Protos.REQUEST, bytes.toByteArray()), bytes.toByteArray());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"banner", "media", "native"})
    void damagedBytesAreRefusedOnlyWithReasonAndLeaveNothingBehind(String name) throws IOException {
        var random = new SplittableRandom(name.hashCode());
        byte[] seed = seed(name).toByteArray();
        Set<String> answers = new HashSet<>();
        for (int round = 0; round < ROUNDS; round++) {
            byte[] body = Arrays.copyOf(seed, round % 10 == 0 ? 1 + random.nextInt(seed.length) : seed.length);
            for (int changes = random.nextInt(3); changes > 0; changes--) {
                body[random.nextInt(body.length)] = (byte) random.nextInt();
            }
            String answer = protobuf.answerProtobuf(body);
            assertThat(RequestFuzzer.newMarket().answerProtobuf(body)).isEqualTo(answer);
            if (answer.contains("not protobuf") && !answer.contains("wrong type") && !answer.contains("cut short")) {
                assertThatThrownBy(() -> Protos.parse(Protos.REQUEST, body), answer)
                        .isInstanceOf(InvalidProtocolBufferException.class);
            }
            answers.add(answer);
        }
        assertThat(answers).contains(Market.BID, "400: the body is not protobuf: a field is cut short");
    }

    @ParameterizedTest
    @CsvSource({
        "'', the request has no id",
        "7b7d, test has the wrong type",
        "0a0572, cut short",
        "0affffffffffffffffff01, cut short",
        "40ffffffffffffffffffff01, too long",
        "0000, no valid number",
        "0801, id has the wrong type",
        "fc07, never began",
        "fe07, no known type"
    })
    void brokenBytesGetTheirReason(String hex, String reason) {
        assertThat(protobuf.answerProtobuf(HexFormat.of().parseHex(hex)))
                .startsWith("400")
                .contains(reason);
    }

    @Test
    void codesCountWhetherOrNotTheyArePacked() {
        Market market = Market.withCreative(Market.BANNER + ",'attributes':[3]");
        assertThat(market.answerProtobuf(withBannerFields("30013002"))).isEqualTo(Market.BID);
        assertThat(market.answerProtobuf(withBannerFields("32003001"))).isEqualTo(Market.BID);
        assertThat(market.answerProtobuf(withBannerFields("30013003"))).isEqualTo("NO_FUNDED_MATCH");
        assertThat(market.answerProtobuf(withBannerFields("32020103"))).isEqualTo("NO_FUNDED_MATCH");
    }

    @ParameterizedTest
    @CsvSource({"0.1, true", "0.10000000000000002, false", "NaN, false", "Infinity, false"})
    void aFloorIsItsShortestDecimal(String floor, boolean bids) {
        Message request = request(Market.request(Market.BANNER_IMP + ",'bidfloor':'" + floor + "'", ""));
        String answer = new Market().add("c", "0.1", "", Market.BANNER).answerProtobuf(request.toByteArray());
        assertThat(answer.equals(Market.BID)).isEqualTo(bids);
    }

    @Test
    void theLimitsAreThoseOfJson() throws IOException {
        String imps =
                IntStream.range(0, 129).mapToObj(id -> "{'id':'" + id + "'}").collect(Collectors.joining(","));
        Message many = request("{'id':'r','imp':[" + imps + "]}");
        assertThat(requireSame(many, many.toByteArray())).startsWith("400");

        String codes = String.join(",", Collections.nCopies(100_000, "1"));
        Message costly = request(Market.request("'banner':{'w':300,'h':250,'battr':[" + codes + "]}", ""));
        assertThat(requireSame(costly, costly.toByteArray())).isEqualTo("UNREADABLE_RESTRICTION");
    }

    @Test
    void aRequestWithBothKindsOfExtensionGetsBoth() throws IOException {
        Market market = Market.withCreative(Market.BANNER
                + ",'exchanges':{'default':{'ext':{'':1,'billing_id':456,'scid':'s','attribute':[true,'x',7]}}}");
        var body = new ByteArrayOutputStream();
        request(Market.request(Market.BANNER_IMP + ",'ext':{'billing_id':[456]}", ""))
                .writeTo(body);
        body.write(HexFormat.of().parseHex("72059a06020800")); // The IAB's regs.ext.gdpr
        assertThat(market.answerProtobuf(body.toByteArray())).isEqualTo(Market.BID);
        assertThat(HexFormat.of().formatHex(market.response.toByteArray()))
                .contains("9a06031a0173") // The IAB's, with scid
                .contains("b23f072801280750c803"); // Google's, with the attributes 1 and 7, and the billing id
    }

    /** Returns the answer to the JSON. */
    private String requireSame(Message request, byte[] bytes) throws IOException {
        JsonNode asJson = Protos.toJson(request);
        json.reservedNanoUsd.clear();
        protobuf.reservedNanoUsd.clear();
        String answer = json.answer(asJson.toString().getBytes(UTF_8));
        boolean bids = !json.reservedNanoUsd.isEmpty();
        assertThat(protobuf.answerProtobuf(bytes)).as("%s", asJson).isEqualTo(bids ? Market.BID : answer);
        assertThat(protobuf.reservedNanoUsd).as("%s", asJson).isEqualTo(json.reservedNanoUsd);
        if (bids) {
            JsonNode expected = json.response();
            for (JsonNode bid : expected.findParents("adm")) {
                if (bid.get("mtype").asInt() == 4 && asJson.findValue("request_native") != null) {
                    JsonNode markup =
                            Market.parse(((ObjectNode) bid).remove("adm").asText());
                    ((ObjectNode) bid).set("adm_native", markup.has("native") ? markup.get("native") : markup);
                }
            }
            assertThat(Protos.toJson(Protos.parse(Protos.RESPONSE, protobuf.response.toByteArray())))
                    .hasToString(Protos.toJson(Protos.fromJson(Protos.RESPONSE, expected))
                            .toString());
        }
        return answer;
    }

    /** With one field somewhere set, added to or cleared. */
    private static Message changed(Message message, SplittableRandom random) {
        List<FieldDescriptor> parts = message.getAllFields().keySet().stream()
                .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
                .toList();
        List<FieldDescriptor> fields =
                parts.isEmpty() || random.nextInt(4) == 0 ? Protos.fieldsOf(message.getDescriptorForType()) : parts;
        if (fields.isEmpty()) {
            return message;
        }
        FieldDescriptor field = pick(fields, random);
        Message.Builder next = message.toBuilder();
        if (random.nextInt(30) == 0) {
            return next.clearField(field).buildPartial();
        }
        if (!field.isRepeated()) {
            return next.setField(field, draw(field, message.getField(field), random))
                    .buildPartial();
        }
        List<Object> items = new ArrayList<>((List<?>) message.getField(field));
        if (items.isEmpty() || random.nextInt(parts.contains(field) ? 30 : 2) == 0) {
            items.add(draw(field, null, random));
        } else {
            int place = random.nextInt(items.size());
            items.set(place, draw(field, items.get(place), random));
        }
        return next.setField(field, items).buildPartial();
    }

    private static Object draw(FieldDescriptor field, Object old, SplittableRandom random) {
        return switch (field.getJavaType()) {
            case MESSAGE ->
                changed(
                        old != null ? (Message) old : DynamicMessage.getDefaultInstance(field.getMessageType()),
                        random);
            case INT -> pick(INTS, random);
            case LONG -> pick(INTS, random).longValue();
            case DOUBLE -> pick(DOUBLES, random);
            case FLOAT -> random.nextFloat();
            case BOOLEAN -> random.nextBoolean();
            case ENUM -> pick(field.getEnumType().getValues(), random);
            case STRING, BYTE_STRING -> pick(TEXTS, random);
        };
    }

    private static <T> T pick(List<T> values, SplittableRandom random) {
        return values.get(random.nextInt(values.size()));
    }

    /** A 300x250 banner with four more bytes. */
    private static byte[] withBannerFields(String hex) {
        return HexFormat.of().parseHex("0a0172120f0a0131120a08ac0210fa01" + hex);
    }

    private static Message request(String singleQuoted) {
        return Protos.fromJson(Protos.REQUEST, Market.json(singleQuoted));
    }

    private Message seed(String name) throws IOException {
        try (InputStream in = getClass().getResourceAsStream("/requests/" + name + ".json")) {
            return Protos.fromJson(Protos.REQUEST, Market.JSON.readTree(in));
        }
    }
}
