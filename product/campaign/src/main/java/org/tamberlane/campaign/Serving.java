package org.tamberlane.campaign;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/**
 * Where and how a creative is served, beside what it shows. An empty text stands for none.
 *
 * @param exchanges in the order of their names
 * @param weight its share among those of its campaign's creatives that fit an imp
 * @param vastUrl the address that its markup wraps
 * @param clickUrl where {@link Creative#CLICK_MACRO} leads
 * @param previewUrl an image of it, for the exchange's reviewers
 * @param fullCrid its {@link Crid} covers {@link Crid#delivery} too
 * @param clickDomains where {@link Macro#CLICK_PREFIX} may lead, beside the creative's own domain
 */
public record Serving(
        List<Registration> exchanges,
        Disclosure dsa,
        int weight,
        String vastUrl,
        String clickUrl,
        String previewUrl,
        boolean fullCrid,
        List<String> clickDomains) {
    public static final Serving USUAL = new Serving(List.of(), Disclosure.NONE, 1, "", "", "", false, List.of());

    /** The order is part of the stored format. */
    public enum Approval {
        PENDING,
        APPROVED,
        REJECTED;

        public boolean mayBid(ExchangeRules rules) {
            return rules.requiresApproval() ? this == APPROVED : this != REJECTED;
        }
    }

    /**
     * The creative's standing at one exchange.
     *
     * @param adId the exchange's own id for it
     * @param ext a JSON object, for the {@code ext} of its bids
     * @param resetBy marks the last change of the ad
     */
    public record Registration(String exchange, Approval status, String adId, String ext, String resetBy) {
        public Registration with(Approval otherStatus, String mark) {
            return new Registration(exchange, otherStatus, adId, ext, mark);
        }
    }

    /**
     * What the Digital Services Act has an ad tell its viewer.
     *
     * @param renders whether the ad can show this itself
     */
    public record Disclosure(String behalf, String paid, boolean renders) {
        /** The limit of the IAB's extension. */
        public static final int MAX_NAME_LENGTH = 100;

        public static final Disclosure NONE = new Disclosure("", "", false);

        /** Whether a name is too long for an exchange that counts its bytes against the limit. */
        public boolean passesByteLimit() {
            return Math.max(behalf.getBytes(UTF_8).length, paid.getBytes(UTF_8).length) > MAX_NAME_LENGTH;
        }

        public boolean isStated() {
            return !paid.isEmpty();
        }
    }

    public Approval statusAt(String exchange) {
        return exchanges.stream()
                .filter(each -> each.exchange().equalsIgnoreCase(exchange))
                .map(Registration::status)
                .findAny()
                .orElse(Approval.PENDING);
    }

    public Serving withExchanges(List<Registration> others) {
        return new Serving(others, dsa, weight, vastUrl, clickUrl, previewUrl, fullCrid, clickDomains);
    }

    public Serving withFullCrid(boolean isFull) {
        return new Serving(exchanges, dsa, weight, vastUrl, clickUrl, previewUrl, isFull, clickDomains);
    }
}
