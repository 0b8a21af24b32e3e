package org.tamberlane.bidder.settings;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.HashMap;
import java.util.List;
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

/**
 * The settings that a running bidder takes up again whenever the fleet file or a secret changes.
 *
 * @param agreedKeyIds the signing keys that the rest of the fleet is known to have the same value for
 * @param hasEveryKey whether a token that these keys don't verify is surely not the fleet's
 * @param pinsAreCurrent while it says no, a token that names another key may be the fleet's all the same
 */
public record Settings(
        Map<String, Exchange> exchangesByName,
        String noticeUrl,
        Map<String, byte[]> signingSecretsById,
        String signingKeyId,
        Set<String> readyPaths,
        CookieSettings cookies,
        List<String> agreedKeyIds,
        boolean hasEveryKey,
        BooleanSupplier pinsAreCurrent) {

    public Settings(
            Map<String, Exchange> exchangesByName,
            String noticeUrl,
            Map<String, byte[]> signingSecretsById,
            String signingKeyId) {
        this(
                exchangesByName,
                noticeUrl,
                signingSecretsById,
                signingKeyId,
                Set.of(),
                CookieSettings.DEFAULT,
                List.copyOf(signingSecretsById.keySet()),
                true,
                () -> true);
    }

    public boolean maySign() {
        return agreedKeyIds.contains(signingKeyId);
    }

    Settings withKeys(String signing, List<String> agreed, boolean areAll, BooleanSupplier areCurrent) {
        return new Settings(
                exchangesByName,
                noticeUrl,
                signingSecretsById,
                signing,
                readyPaths,
                cookies,
                agreed,
                areAll,
                areCurrent);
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
                CookieSettings.of(fleet),
                fleet.signing().keys().stream()
                        .map(key -> String.valueOf(key.id()))
                        .toList(),
                true,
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
