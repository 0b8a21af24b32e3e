package org.tamberlane.books.history;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Naming;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.GroupCodec;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Who changed a campaign, when, and from what to what.
 *
 * @param version the campaign's version after the change
 * @param wallMillis the replicas' median wall time, which is up to about a second behind
 * @param day the first day to which it applied
 * @param budgetsBefore null for a creation, or for the oldest change that an earlier release had kept
 * @param others the other settings before and after, or none if only budgets changed
 * @param stated if it was no edit, but an operator's statement after a restore
 */
public record CampaignChange(
        long version,
        String actor,
        long wallMillis,
        LocalDate day,
        @Nullable Budgets budgetsBefore,
        Budgets budgets,
        List<Settings> others,
        @Nullable Statement stated) {
    /** Versions count from 1, and from far above this after a restore. */
    public static final long LEAST_RESTORED_VERSION = 1L << 32;

    public CampaignChange(
            long version,
            String actor,
            long wallMillis,
            LocalDate day,
            @Nullable Budgets budgetsBefore,
            Budgets budgets,
            List<Settings> others) {
        this(version, actor, wallMillis, day, budgetsBefore, budgets, others, null);
    }

    /** The budgets that a campaign had on a day in the ledger that was lost. With no total, the one in force holds. */
    public record Statement(String campaign, int epochDay, Budgets budgets) {
        public static void write(WireWriter out, Statement statement) {
            statement.budgets.write(out.text(statement.campaign).number(statement.epochDay));
        }

        public static Statement read(WireReader in) {
            return new Statement(in.text(), in.index(), Budgets.read(in));
        }
    }

    public boolean isCreation() {
        return budgetsBefore == null && (version == 1 || version >= LEAST_RESTORED_VERSION);
    }

    public record Budgets(long dailyNanoUsd, @Nullable Long totalNanoUsd) {
        public void write(WireWriter out) {
            out.number(dailyNanoUsd).flag(totalNanoUsd != null);
            if (totalNanoUsd != null) {
                out.number(totalNanoUsd);
            }
        }

        public static Budgets read(WireReader in) {
            return new Budgets(in.amount(), in.flag() ? in.amount() : null);
        }
    }

    /**
     * All but the budgets. The offer is stored as it came, since another build might encode it otherwise.
     *
     * @param hasDetails whether the offer goes on past its outline
     */
    public record Settings(
            Campaign.Status status,
            Campaign.Pacing pacing,
            byte[] offer,
            boolean hasDetails,
            @Nullable String order,
            Naming naming) {

        /** Both, or none if they are alike. Targeting and creatives are left out unless they differ. */
        public static List<Settings> ifDifferent(Settings before, Settings after) {
            byte[] one = before.offer;
            byte[] other = after.offer;
            if (before.status == after.status
                    && before.pacing == after.pacing
                    && Objects.equals(before.order, after.order)
                    && before.naming.equals(after.naming)
                    && Arrays.equals(one, other)) {
                return List.of();
            }
            int oneOutline = CampaignCodec.outlineLength(one);
            int otherOutline = CampaignCodec.outlineLength(other);
            return CampaignCodec.sameDetails(one, other)
                    ? List.of(before.cutTo(oneOutline), after.cutTo(otherOutline))
                    : List.of(before, after);
        }

        /** A campaign that has these settings, and blanks for the rest. */
        public Campaign toCampaign() {
            Offer decoded = hasDetails ? CampaignCodec.decodeOffer(offer) : CampaignCodec.decodeOutline(offer);
            return new Campaign(decoded, "", status, Money.ZERO, null, pacing, Campaign.UNVERSIONED, order, naming);
        }

        private Settings cutTo(int outlineLength) {
            return new Settings(status, pacing, Arrays.copyOf(offer, outlineLength), false, order, naming);
        }

        private static void write(WireWriter out, Settings settings) {
            out.choice(settings.status)
                    .choice(settings.pacing)
                    .bytes(settings.offer)
                    .flag(settings.hasDetails);
            if (out.fills() || settings.order != null || !settings.naming.equals(Naming.NONE)) {
                out.optional(settings.order, WireWriter::text).bytes(GroupCodec.encode(settings.naming));
            }
        }

        private static Settings read(WireReader in) {
            return new Settings(
                    in.choice(Campaign.Status.values()),
                    in.choice(Campaign.Pacing.values()),
                    in.bytes(),
                    in.flag(),
                    in.more() ? in.optional(WireReader::text) : null,
                    in.more() ? GroupCodec.decodeNaming(in.bytes()) : Naming.NONE);
        }
    }

    public boolean changesBudgets() {
        return !budgets.equals(budgetsBefore);
    }

    CampaignChange onlyBudgets() {
        return others.isEmpty()
                ? this
                : new CampaignChange(version, actor, wallMillis, day, budgetsBefore, budgets, List.of());
    }

    /** All but the day. */
    void write(WireWriter out) {
        writeEdit(out);
        if (stated != null) {
            out.record(stated, Statement::write);
        } else if (out.fills()) {
            out.bytes(new byte[0]);
        }
    }

    /** All but the day and the statement, which no change of budgets has. */
    void writeEdit(WireWriter out) {
        out.number(version).text(actor).number(wallMillis).flag(budgetsBefore != null);
        if (budgetsBefore != null) {
            budgetsBefore.write(out);
        }
        budgets.write(out);
        out.records(others, Settings::write);
    }

    static CampaignChange read(LocalDate day, WireReader in) {
        return read(day, in, true);
    }

    static CampaignChange readEdit(LocalDate day, WireReader in) {
        return read(day, in, false);
    }

    private static CampaignChange read(LocalDate day, WireReader in, boolean mayBeStated) {
        return new CampaignChange(
                in.amount(),
                in.text(),
                in.amount(),
                day,
                in.flag() ? Budgets.read(in) : null,
                Budgets.read(in),
                in.records(Settings::read),
                mayBeStated && in.more() ? readStatement(in.bytes()) : null);
    }

    private static @Nullable Statement readStatement(byte[] record) {
        return record.length == 0 ? null : Statement.read(new WireReader(record));
    }
}
