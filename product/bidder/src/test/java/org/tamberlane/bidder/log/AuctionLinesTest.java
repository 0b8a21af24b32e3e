package org.tamberlane.bidder.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.tamberlane.auction.NoBidReason;
import org.tamberlane.auction.codec.OpenRtbDecoder;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.bidder.url.Target;
import org.tamberlane.campaign.Factor;
import org.tamberlane.campaign.Rates;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.model.ModelFile;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.node.config.AuctionLogConfig;

class AuctionLinesTest {
    private static final String PLAY = "https://play.google.com/store/apps/details?id=";
    private static final List<String> PIECES = List.of(
            PLAY,
            "com.Example.Game",
            "www.",
            "WWW.",
            "id",
            "123",
            "0",
            "E5",
            ".",
            "-",
            "_",
            " ",
            ",",
            "*",
            "/",
            ":80",
            "%41",
            "ü",
            "https://",
            "news",
            ".example",
            "x".repeat(130));

    private final LineBuffer buffer = new LineBuffer(new LongAdder());
    private final AuctionLines lines = new AuctionLines(
            new AuctionLog(
                    new AuctionLogConfig(Path.of("unused"), BigDecimal.ONE, BigDecimal.ONE, 10_000), "b", "east"),
            buffer,
            () -> Rates.NONE);
    private final OpenRtbDecoder decoder = new OpenRtbDecoder();
    private final BidRequest request = new BidRequest();

    @Test
    void theLoggedPropertiesMakeAModel() throws IOException {
        var random = new Random(1);
        Set<String> logged = new TreeSet<>();
        for (int i = 0; i < 20_000; i++) {
            String name = random.ints(1 + random.nextInt(4), 0, PIECES.size())
                    .mapToObj(PIECES::get)
                    .collect(joining());
            logged.add(property("site", "domain", name));
            logged.add(property("app", "bundle", name));
        }
        assertThat(logged).hasSizeGreaterThan(1_000).contains("news.example", "123");
        assertThat(property("app", "bundle", PLAY + "com.Example.Game")).isEqualTo("com.example.game");
        String csv = logged.stream().map("\"%s\",0.5\n"::formatted).collect(joining("", "property,factor\n", ""));
        assertThat(ModelFile.read(new ByteArrayInputStream(csv.getBytes(UTF_8)), Factor.parse("1")))
                .isNotEmpty();
    }

    @Test
    void aWinNamesAnExchangeThatHasLeftTheFleetFile() {
        NoticeFields win = new NoticeFields().setOutcome(Notice.Kind.WIN, 1, 0, 0);
        win.exchangeText().set("former");
        lines.notice(win, Target.parse("/win/token?price=2"));
        assertThat(Json.parseObject(buffer.take().toString().strip())
                        .path("exchange")
                        .asText())
                .isEqualTo("former");
    }

    private String property(String object, String field, String name) {
        byte[] body = "{'id':'r','imp':[{'id':'1'}],'%s':{'%s':'%s'}}"
                .formatted(object, field, name)
                .replace('\'', '"')
                .getBytes(UTF_8);
        decoder.decode(body, 0, body.length, request);
        var line = new JsonOutput();
        lines.writeNoBid(request, "x", NoBidReason.FORMAT, line);
        return Json.parseObject(line.toString()).path("property").asText();
    }
}
