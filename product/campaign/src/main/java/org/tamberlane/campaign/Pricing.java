package org.tamberlane.campaign;

import java.util.List;

/**
 * What may take a campaign's price below its {@code bid_cpm}, and what is charged on top of that price.
 *
 * @param minCpm the lowest paced price, or zero
 * @param model the name of a table of factors, or empty
 */
public record Pricing(Strategy strategy, Money minCpm, String model, List<Modifier> modifiers, Fees fees) {
    public static final Pricing FIXED = new Pricing(Strategy.FIXED, Money.ZERO, "", List.of(), Fees.NONE);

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
                : new Pricing(strategy, minCpm, model, newModifiers, fees);
    }

    public Pricing withFees(Fees newFees) {
        return new Pricing(strategy, minCpm, model, modifiers, newFees);
    }
}
