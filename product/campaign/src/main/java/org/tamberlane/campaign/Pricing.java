package org.tamberlane.campaign;

import java.util.List;

/**
 * What may take a campaign's price below its {@code bid_cpm}.
 *
 * @param minCpm the lowest paced price, or zero
 * @param model the name of a table of factors, or empty
 */
public record Pricing(Strategy strategy, Money minCpm, String model, List<Modifier> modifiers) {
    public static final Pricing FIXED = new Pricing(Strategy.FIXED, Money.ZERO, "", List.of());

    /** Whether the price that factors multiply is {@code bid_cpm}, or the least that still spends the plan. */
    public enum Strategy {
        FIXED,
        LOWEST_COST
    }

    /** Multiplies the price of the impressions that its targeting matches. */
    public record Modifier(Targeting targeting, Factor factor) {}

    public Pricing withModifiers(List<Modifier> newModifiers) {
        return modifiers.isEmpty() && newModifiers.isEmpty()
                ? this
                : new Pricing(strategy, minCpm, model, newModifiers);
    }
}
