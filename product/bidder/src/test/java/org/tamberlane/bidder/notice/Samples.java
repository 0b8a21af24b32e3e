package org.tamberlane.bidder.notice;

import java.util.List;
import java.util.Map;
import org.tamberlane.auction.key.OwnCodes;
import org.tamberlane.auction.notice.PriceCipher;
import org.tamberlane.auction.notice.PriceFormat;
import org.tamberlane.auction.notice.PriceUnit;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.campaign.ExchangeRules;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;

final class Samples {
    static final long RESERVED_NANO_USD = 2_500_000;
    static final PriceFormat ENCRYPTED = new PriceFormat(
            "${P}",
            PriceUnit.IMPRESSION_MICROS,
            new PriceCipher("A".repeat(43), "E".repeat(43)),
            "%%?VERIFICATION:1:0%%");
    static final Settings SETTINGS = settings(Map.of("1", new byte[] {1}), "1");

    private Samples() {}

    static Settings settings(Map<String, byte[]> signingSecrets, String signWith) {
        return new Settings(
                Map.of(
                        "plain",
                        new Exchange(ExchangeSettings.standard("plain", true), 0, "key", List.of(), true),
                        "encrypted",
                        new Exchange(
                                new ExchangeSettings(
                                        "encrypted",
                                        null,
                                        null,
                                        80,
                                        true,
                                        ENCRYPTED,
                                        PrivacyTerms.DEFAULT,
                                        OwnCodes.NONE,
                                        ExchangeRules.STANDARD),
                                0,
                                "key",
                                List.of(),
                                true)),
                "https://notices.example/prefix",
                signingSecrets,
                signWith);
    }

    static Bid bid(long number, String exchange, long quantityMillionths) {
        return new Bid(
                0, 7, 1, 20_000, 9, 0, number, 5, RESERVED_NANO_USD, quantityMillionths, 6, exchange, "c", "r", "i");
    }

    static Notice win(long number) {
        return new Notice(Notice.Kind.WIN, bid(number, "plain", 1_000_000), 1_000, 8);
    }

    static Notice loss(long number) {
        return new Notice(Notice.Kind.FINAL_LOSS, win(number).bid().forLoss(), 0, 8);
    }
}
