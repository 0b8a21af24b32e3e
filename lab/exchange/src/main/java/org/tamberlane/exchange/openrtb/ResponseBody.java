package org.tamberlane.exchange.openrtb;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.exchange.Json;

/** An OpenRTB bid response, as far as an exchange checks it. */
@JsonIgnoreProperties(ignoreUnknown = true)
public record ResponseBody(
        @Nullable String id, @Nullable String cur, @Nullable List<@Nullable Seat> seatbid) {
    private static final ObjectReader READER =
            Json.MAPPER.readerFor(ResponseBody.class).with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    @JsonIgnoreProperties(ignoreUnknown = true)
    public record Seat(@Nullable List<@Nullable SeatBid> bid) {}

    /** Returns a response without bids if the bytes are not one. */
    public static ResponseBody read(byte[] bytes, int from, int to) {
        return read(bytes, from, to, false);
    }

    public static ResponseBody read(byte[] bytes, int from, int to, boolean protobuf) {
        var empty = new ResponseBody(null, null, null);
        try {
            return Objects.requireNonNullElse(
                    protobuf
                            ? READER.readValue(Protobuf.decodeResponse(bytes, from, to))
                            : READER.readValue(bytes, from, to - from),
                    empty);
        } catch (IOException e) {
            return empty;
        }
    }

    public List<SeatBid> bids() {
        var bids = new ArrayList<SeatBid>(2);
        for (Seat seat : seatbid == null ? List.<Seat>of() : seatbid) {
            if (seat != null && seat.bid() != null) {
                bids.addAll(seat.bid());
            }
        }
        return bids.contains(null) ? List.of() : bids;
    }

    public String currency() {
        return Objects.requireNonNullElse(cur, "USD");
    }

    /** What is wrong with the response apart from its bids, or an empty string. */
    public String flaw(String requestId, ExchangeRates rates) {
        if (!requestId.equals(id)) {
            return "the response's id is not the request's";
        }
        return currency().equals("USD") || bids().stream().allMatch(bid -> rates.nanoUsd(currency(), bid) > 0)
                ? ""
                : "cur is not USD, and none of --rates gives the price";
    }
}
