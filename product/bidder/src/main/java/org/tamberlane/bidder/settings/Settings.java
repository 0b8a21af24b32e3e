package org.tamberlane.bidder.settings;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.tamberlane.command.UserError;
import org.tamberlane.escrow.bidder.Source;
import org.tamberlane.escrow.token.Tokens;
import org.tamberlane.node.config.ExchangeConfig;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.RegionConfig;
import org.tamberlane.node.config.SigningKey;

/** The settings that a running bidder takes up again whenever the fleet file or a secret changes. */
public record Settings(
        Map<String, Exchange> exchangesByName,
        String noticeUrl,
        Map<String, byte[]> signingSecretsById,
        String signingKeyId,
        Set<String> readyPaths,
        BooleanSupplier keysAreSure) {

    public Settings(
            Map<String, Exchange> exchangesByName,
            String noticeUrl,
            Map<String, byte[]> signingSecretsById,
            String signingKeyId) {
        this(exchangesByName, noticeUrl, signingSecretsById, signingKeyId, Set.of(), () -> true);
    }

    public Settings checkedBy(KeyNotes notes) {
        return new Settings(exchangesByName, noticeUrl, signingSecretsById, signingKeyId, readyPaths, notes::areSure);
    }

    public static Settings of(FleetConfig fleet, String region) {
        requireDistinctSources(fleet);
        return new Settings(
                fleet.exchanges().stream()
                        .map(each -> Exchange.of(each, fleet.tcfVendorId()))
                        .collect(toUnmodifiableMap(Exchange::name, each -> each)),
                fleet.region(region).noticeUrl(),
                fleet.signing().keys().stream()
                        .collect(toUnmodifiableMap(key -> String.valueOf(key.id()), SigningKey::material)),
                String.valueOf(fleet.signing().signWith()),
                fleet.exchanges().stream()
                        .map(ExchangeConfig::readyPath)
                        .filter(Objects::nonNull)
                        .collect(Collectors.toUnmodifiableSet()),
                () -> true);
    }

    private static void requireDistinctSources(FleetConfig fleet) {
        Map<Integer, String> seen = new HashMap<>();
        for (RegionConfig region : fleet.regions()) {
            for (ExchangeConfig exchange : fleet.exchanges()) {
                String name = exchange.name() + " in " + region.name();
                String other = seen.put(Source.idOf(region.name(), exchange.name()), name);
                if (other != null) {
                    throw new UserError(
                            "the bids of " + name + " can't be told from those of " + other + "; rename one");
                }
            }
        }
    }

    /** Each thread needs its own. */
    public Tokens newTokens() {
        return new Tokens(signingSecretsById, signingKeyId);
    }
}
