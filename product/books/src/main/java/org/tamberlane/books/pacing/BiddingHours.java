package org.tamberlane.books.pacing;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.List;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;

/**
 * When a campaign may bid today, and how much traffic those hours typically bring. Traffic is counted in milliseconds
 * of the day's mean. Campaigns with the same schedule can share one.
 */
public final class BiddingHours {
    /** Typical traffic in each hour of local time, against the day's mean. */
    private static final double[] TRAFFIC = {
        0.75, 0.62, 0.54, 0.50, 0.52, 0.60, 0.74, 0.90, 1.02, 1.10, 1.15, 1.18,
        1.20, 1.21, 1.22, 1.23, 1.25, 1.27, 1.28, 1.26, 1.21, 1.13, 1.01, 0.88
    };

    private static final long HOUR_MILLIS = 3_600_000;
    private static final int WEEK_HOURS = 168;

    /**
     * Times are wall times, and no hours means all.
     *
     * @param endMillis the end of today, or of the flight if that comes first
     * @param lastMillis the end of the time that the money is spread over, which is later only with {@code flight} pacing
     */
    public record Schedule(
            long startMillis, long endMillis, long lastMillis, ZoneRules zone, List<Integer> hoursOfWeek) {
        public static Schedule of(CampaignBook book) {
            return ofAllHours(book).inHoursOf(book.packed());
        }

        /** Takes no time however large the campaign is, for a caller that can find its hours after letting go. */
        public static Schedule ofAllHours(CampaignBook book) {
            long endMillis = Math.min(book.today().endMillis(), book.terms().endMillis());
            return new Schedule(
                    book.today().startMillis(),
                    endMillis,
                    book.terms().pacing() == Campaign.Pacing.FLIGHT
                            ? book.terms().endMillis()
                            : endMillis,
                    book.zone().rules(),
                    List.of());
        }

        public Schedule inHoursOf(PackedCampaign campaign) {
            return new Schedule(
                    startMillis, endMillis, lastMillis, zone, CampaignCodec.decodeHoursOfWeek(campaign.offer()));
        }
    }

    // At the start of each hour and at the end: the wall time, and the bidding time and the traffic until then.
    private final double[] wallMillis;
    private final double[] biddingMillis;
    private final double[] traffic;

    private final double laterTraffic;
    private final Schedule schedule;

    public BiddingHours(Schedule schedule) {
        this.schedule = schedule;
        double[] byHourOfWeek = new double[WEEK_HOURS];
        Arrays.setAll(byHourOfWeek, hour -> schedule.hoursOfWeek.isEmpty() ? TRAFFIC[hour % 24] : 0);
        schedule.hoursOfWeek.forEach(hour -> byHourOfWeek[hour] = TRAFFIC[hour % 24]);
        long endMillis = Math.max(schedule.startMillis + 1, schedule.endMillis);
        int hours = (int) Math.ceilDiv(endMillis - schedule.startMillis, HOUR_MILLIS);
        wallMillis = new double[hours + 1];
        biddingMillis = new double[hours + 1];
        traffic = new double[hours + 1];
        wallMillis[0] = (double) schedule.startMillis;
        for (int hour = 0; hour < hours; hour++) {
            long start = schedule.startMillis + hour * HOUR_MILLIS;
            double millis = (double) Math.min(HOUR_MILLIS, endMillis - start);
            double perMilli = byHourOfWeek[hourOfWeek(start, schedule.zone)];
            wallMillis[hour + 1] = wallMillis[hour] + millis;
            biddingMillis[hour + 1] = biddingMillis[hour] + (perMilli > 0 ? millis : 0);
            traffic[hour + 1] = traffic[hour] + perMilli * millis;
        }
        laterTraffic = trafficOver(schedule.lastMillis - endMillis, hourOfWeek(endMillis, schedule.zone), byHourOfWeek);
    }

    /** How long the campaign may still bid today after a wall time. */
    public double millisLeftAt(long atMillis) {
        return biddingMillis[biddingMillis.length - 1] - interpolate((double) atMillis, wallMillis, biddingMillis);
    }

    /** The traffic in so much of the end of today's bidding time. */
    public double trafficInLast(double millis) {
        double before = biddingMillis[biddingMillis.length - 1] - millis;
        return traffic[traffic.length - 1] - interpolate(before, biddingMillis, traffic);
    }

    /** The traffic of the flight's days after today. */
    public double laterTraffic() {
        return laterTraffic;
    }

    /** On how many days after today the flight may bid, if it starts at this wall time or has started. */
    public long laterDaysFrom(long startMillis) {
        long fromMillis = Math.max(schedule.endMillis, startMillis);
        if (fromMillis >= schedule.lastMillis) {
            return 0;
        }
        LocalDate first = localTime(fromMillis, schedule.zone).toLocalDate();
        long days =
                localTime(schedule.lastMillis - 1, schedule.zone).toLocalDate().toEpochDay() - first.toEpochDay() + 1;
        long sum = 0;
        for (int day = 0; day < 7; day++) {
            int ofWeek = first.getDayOfWeek().plus(day).ordinal();
            if (schedule.hoursOfWeek.isEmpty() || schedule.hoursOfWeek.stream().anyMatch(hour -> hour / 24 == ofWeek)) {
                sum += Math.ceilDiv(days - day, 7);
            }
        }
        return sum;
    }

    /** Leaves out changes of the clocks, which move an hour at most. */
    private static double trafficOver(long millis, int firstHour, double[] byHourOfWeek) {
        double sum = 0;
        for (int hour = 0; hour < WEEK_HOURS && hour * HOUR_MILLIS < millis; hour++) {
            long left = millis - hour * HOUR_MILLIS;
            long weeks = left / (WEEK_HOURS * HOUR_MILLIS);
            long inThisHour = weeks * HOUR_MILLIS + Math.min(HOUR_MILLIS, left % (WEEK_HOURS * HOUR_MILLIS));
            sum += byHourOfWeek[(firstHour + hour) % WEEK_HOURS] * (double) inThisHour;
        }
        return sum;
    }

    private static int hourOfWeek(long wallMillis, ZoneRules zone) {
        OffsetDateTime time = localTime(wallMillis, zone);
        return (time.getDayOfWeek().getValue() - 1) * 24 + time.getHour();
    }

    private static OffsetDateTime localTime(long wallMillis, ZoneRules zone) {
        Instant instant = Instant.ofEpochMilli(wallMillis);
        return instant.atOffset(zone.getOffset(instant));
    }

    private static double interpolate(double x, double[] xs, double[] ys) {
        int found = Arrays.binarySearch(xs, x);
        int next = -found - 1;
        if (found >= 0 || next == 0 || next == xs.length) {
            return ys[found >= 0 ? found : Math.max(0, next - 1)];
        }
        return ys[next - 1] + (ys[next] - ys[next - 1]) * (x - xs[next - 1]) / (xs[next] - xs[next - 1]);
    }
}
