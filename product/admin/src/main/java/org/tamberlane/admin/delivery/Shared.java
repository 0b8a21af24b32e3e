package org.tamberlane.admin.delivery;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.tamberlane.books.Books;
import org.tamberlane.books.users.Audience;
import org.tamberlane.campaign.Currencies;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.UserRules;
import org.tamberlane.escrow.message.RateTable;

/**
 * What one campaign needs of the things that the first shard keeps for all.
 *
 * @param audiences those of its own that exist
 * @param currencies those that have a fresh rate
 */
record Shared(Map<String, Audience> audiences, boolean lacksModel, Set<Integer> currencies) {
    static Shared read(Books first, Offer offer) {
        UserRules users = offer.targeting().users();
        Map<String, Audience> audiences = new HashMap<>();
        Stream.concat(users.audiences().stream(), users.blockedAudiences().stream())
                .forEach(id -> first.state().users().audience(id).ifPresent(found -> audiences.put(id, found)));
        String model = offer.pricing().model();
        RateTable rates = first.state().timeline().terms().rates();
        return new Shared(
                audiences,
                !model.isEmpty() && first.state().models().get(model).isEmpty(),
                rates.isStale(first.reports().wallMillis())
                        ? Set.of()
                        : rates.picoUsdByCurrency().keySet());
    }

    boolean hasExpired(String id) {
        Audience audience = audiences.get(id);
        return audience != null && audience.listInForce() == Audience.EXPIRED;
    }

    boolean hasRate(int currency) {
        return currency == Currencies.USD || currencies.contains(currency);
    }
}
