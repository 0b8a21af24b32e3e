package org.tamberlane.delivery.cases;

import java.util.function.BiConsumer;

/** The situations in which leasing could starve a campaign. */
public enum Case {
    MIXED(SteadyCases::mixed),
    NARROW(SteadyCases::narrow),
    HOT(SteadyCases::hot),
    LAST_DOLLARS(ChangeCases::lastDollars),
    DEMAND_SHIFT(ChangeCases::demandShift),
    START(ChangeCases::start),
    MIDNIGHT(ChangeCases::midnight),
    LOST_BROKER(ChangeCases::lostBroker),
    EVEN_DAY(DayCases::evenDay),
    LOW_WIN_RATES(DayCases::lowWinRates);

    /**
     * @param campaigns for the cases that run a mix of them
     * @param seconds how long {@link #MIXED} runs
     */
    public record Size(int bidders, int campaigns, int seconds, long seed) {}

    @SuppressWarnings("ImmutableEnumChecker")
    private final BiConsumer<Size, Figures> body;

    Case(BiConsumer<Size, Figures> body) {
        this.body = body;
    }

    public Figures run(Size size) {
        var figures = new Figures();
        body.accept(size, figures);
        return figures;
    }
}
