package org.tamberlane.auction;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.ZonedDateTime;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.tamberlane.auction.ReferenceMatcher.Facts;
import org.tamberlane.auction.rules.Model;
import org.tamberlane.auction.rules.Models;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Factor;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Pricing;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.campaign.model.ModelFile;

/** Pricing written the plain way, in decimals and one campaign at a time. A model has one column, which is its name. */
final class ReferencePricer {
    private static final BigDecimal BY_DEFAULT = new BigDecimal("0.75");

    final Map<String, Map<String, BigDecimal>> factorsByModel = new HashMap<>();
    final Map<String, BigDecimal> pacedByCampaign = new HashMap<>();

    /** For a campaign that matches. Zero if it can't bid. */
    long cpmNanoUsd(Offer offer, Facts facts) {
        List<String> deals = offer.targeting().deals().isEmpty()
                ? List.of("")
                : offer.targeting().deals();
        BigDecimal price = deals.stream()
                .filter(deal -> deal.isEmpty() || facts.deals().contains(deal))
                .map(deal -> price(offer, facts, deal))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        return price.compareTo(facts.floor()) < 0 ? 0 : price.movePointRight(9).longValueExact();
    }

    Models models() {
        return new Models(factorsByModel.keySet().stream().collect(Collectors.toMap(name -> name, this::model)));
    }

    private BigDecimal price(Offer offer, Facts facts, String deal) {
        Pricing pricing = offer.pricing();
        BigDecimal price = BigDecimal.valueOf(offer.bidCpm().nanoUsd(), 9);
        if (pricing.strategy() == Pricing.Strategy.LOWEST_COST) {
            price = price.min(pacedByCampaign.getOrDefault(offer.id(), price));
        }
        for (Pricing.Modifier modifier : pricing.modifiers()) {
            if (applies(modifier.targeting(), offer, facts, deal)) {
                price = times(price, new BigDecimal(modifier.factor().toString()));
            }
        }
        if (!pricing.model().isEmpty()) {
            Map<String, BigDecimal> factors = factorsByModel.get(pricing.model());
            price = times(
                    price,
                    factors == null ? BigDecimal.ZERO : factors.getOrDefault(key(offer, facts, deal), BY_DEFAULT));
        }
        return price.setScale(6, RoundingMode.DOWN);
    }

    private static BigDecimal times(BigDecimal price, BigDecimal factor) {
        return price.multiply(factor).setScale(12, RoundingMode.DOWN);
    }

    private static boolean applies(Targeting wants, Offer offer, Facts facts, String deal) {
        return ReferenceMatcher.isTargeted(wants, offer, facts)
                && (wants.deals().isEmpty() || wants.deals().contains(deal))
                && (wants.blockedCountries().isEmpty() || !facts.country().isEmpty())
                && (wants.blockedProperties().isEmpty() || !facts.domain().isEmpty());
    }

    private String key(Offer offer, Facts facts, String deal) {
        ZonedDateTime local = facts.time().atZone(offer.zoneRules().getOffset(facts.time()));
        return switch (offer.pricing().model()) {
            case "country" -> facts.country();
            case "deal" -> deal;
            case "format" -> facts.sizes().isEmpty() ? "video" : "banner";
            case "hour_of_week" -> Integer.toString(local.getDayOfWeek().ordinal() * 24 + local.getHour());
            case "size" ->
                offer.creatives().getFirst().format() instanceof Creative.Banner banner
                        ? banner.sizes().stream()
                                .map(Creative.Size::toString)
                                .filter(facts.sizes()::contains)
                                .max(Comparator.comparing(
                                        size -> factorsByModel.get("size").getOrDefault(size, BY_DEFAULT)))
                                .orElseThrow()
                        : "";
            default -> throw new IllegalArgumentException(offer.pricing().model());
        };
    }

    private Model model(String name) {
        String csv = factorsByModel.get(name).entrySet().stream()
                .map(row -> row.getKey() + "," + row.getValue().toPlainString() + "\n")
                .collect(Collectors.joining("", name + ",factor\n", ""));
        try {
            return new Model(new ByteArrayInputStream(ModelFile.read(
                    new ByteArrayInputStream(csv.getBytes(StandardCharsets.UTF_8)),
                    Factor.parse(BY_DEFAULT.toPlainString()))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
