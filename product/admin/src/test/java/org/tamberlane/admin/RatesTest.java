package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.EpochCommand;

class RatesTest extends ApiTest {
    private TestApi.Answer put(String query, String rates, String... headers) {
        return api.call("PUT", "/v1/rates" + query, ("{'rates':{" + rates + "}}").replace('\'', '"'), headers);
    }

    @Test
    void aWriteReplacesTheTable() {
        assertThat(api.get("/v1/rates").json().get("rates")).isEmpty();
        TestApi.Answer first =
                put("", "'EUR':'1.080','JPY':0.006666666666666667,'USD':1").expect(200);
        assertThat(first.json().get("rates")).hasToString("{\"EUR\":\"1.08\",\"JPY\":\"0.006666666667\"}");
        assertThat(api.call("PUT", "/v1/rates", api.get("/v1/rates").body())
                        .expect(200)
                        .text("version"))
                .isEqualTo(first.text("version"));
        put("", "'GBP':'1.25'").expect(200);
        assertThat(api.get("/v1/rates").json().get("rates")).hasToString("{\"GBP\":\"1.25\"}");
        api.call("PUT", "/v1/rates", first.body()).expect(412);
        put("", "'GBP':'1.26'", "If-Match", first.text("version")).expect(412);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'EUR':0",
                "'EUR':'-1'",
                "'EUR':'1,08'",
                "'EUR':null",
                "'EUR':{}",
                "'EUR':1e-13",
                "'EUR':1e999999",
                "'EUR':1001",
                "'eur':1",
                "'EURO':1",
                "'USD':2"
            })
    void aBadRateChangesNothing(String rate) {
        assertThat(put("?force=true", "'GBP':1.25," + rate).text("field")).startsWith("rates");
        assertThat(api.get("/v1/rates").json().get("rates")).isEmpty();
    }

    @Test
    void aSteepChangeMustBeForced() {
        put("", "'EUR':'1'").expect(200);
        assertThat(put("", "'EUR':'1.100001'").expect(409).text("field")).isEqualTo("rates.EUR");
        put("", "'EUR':'0.899999'").expect(409);
        put("", "'EUR':'1.1'").expect(200);
        assertThat(put("?force=true", "'EUR':'11'").expect(200).text("rates/EUR"))
                .isEqualTo("11");
    }

    @Test
    void aCurrencyThatReturnsIsHeldToItsLastRate() {
        put("", "'JPY':'0.0067'").expect(200);
        put("", "'EUR':'1'").expect(200);
        api.shards.forEach(MemoryShard::restart);
        assertThat(put("", "'JPY':'149'").expect(409).text("field")).isEqualTo("rates.JPY");
        put("", "'JPY':'0.007'").expect(200);
    }

    @Test
    void anEmptyTableMustBeForced() {
        put("", "").expect(200);
        put("", "'EUR':'1'").expect(200);
        put("", "").expect(409);
        put("", "'USD':1").expect(409);
        assertThat(put("?force=true", "").expect(200).json().get("rates")).isEmpty();
    }

    @Test
    void noVersionOfTheBooksThatARestoreLostIsGivenAgain() throws IOException {
        List<String> lost = IntStream.range(0, 5)
                .mapToObj(i -> put("", "'EUR':'1.0" + i + "'").expect(200).text("version"))
                .toList();
        api.close();
        api = new TestApi(dir);
        api.commit(new EpochCommand.Restore(TestApi.START.plusSeconds(60).toEpochMilli(), 0, 1));

        put("", "'EUR':'1.05'").expect(200);
        lost.forEach(version -> put("", "'EUR':'1.1'", "If-Match", version).expect(412));
    }

    @Test
    void aRepeatOrAFencedWriteUndoesNoLaterOne() {
        String position = put("", "'EUR':'1'", "Idempotency-Key", "k")
                .expect(200)
                .response()
                .headers()
                .firstValue("Tamberlane-Position")
                .orElseThrow();
        put("", "'EUR':'1.01'", "Tamberlane-Fence", position).expect(200);
        assertThat(put("", "'EUR':'1'", "Idempotency-Key", "k").expect(200).text("rates/EUR"))
                .isEqualTo("1.01");
        put("", "'EUR':'1'", "Tamberlane-Fence", position).expect(412);
    }
}
