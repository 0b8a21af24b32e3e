package org.tamberlane.books.pacing;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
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
     * @param delayMillis a bid also needs all of the time until this much later to lie in the hours
     */
    public record Schedule(
            long startMillis,
            long endMillis,
            long lastMillis,
            ZoneRules zone,
            List<Integer> hoursOfWeek,
            long delayMillis) {
        public Schedule(long startMillis, long endMillis, long lastMillis, ZoneRules zone, List<Integer> hoursOfWeek) {
            this(startMillis, endMillis, lastMillis, zone, hoursOfWeek, 0);
        }

        /** For ads that are shown at once. */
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
                    book.hoursZone().rules(),
                    List.of());
        }

        public Schedule inHoursOf(PackedCampaign campaign) {
            return new Schedule(
                    startMillis, endMillis, lastMillis, zone, CampaignCodec.decodeHoursOfWeek(campaign.offer()));
        }

        /** Leaves out the times at which an ad that may be shown so much later could miss the flight or its hours. */
        public Schedule delayedBy(int seconds, long flightEndMillis) {
            long lastBidMillis = flightEndMillis - 1_000L * seconds;
            return new Schedule(
                    startMillis,
                    Math.min(endMillis, lastBidMillis),
                    Math.min(lastMillis, lastBidMillis),
                    zone,
                    hoursOfWeek,
                    hoursOfWeek.isEmpty() ? 0 : 1_000L * seconds);
        }
    }

    // At the start of each span and at the end: the wall time, and the bidding time and the traffic until then. A span
    // is an hour, or the part of one in which delayed ads fall in the same hour.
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
        long[] starts = LongStream.iterate(
                        schedule.startMillis, start -> start < endMillis, start -> start + HOUR_MILLIS)
                .flatMap(start -> LongStream.of(start, start + Math.floorMod(-schedule.delayMillis, HOUR_MILLIS)))
                .filter(start -> start < endMillis)
                .distinct()
                .toArray();
        wallMillis = new double[starts.length + 1];
        biddingMillis = new double[starts.length + 1];
        traffic = new double[starts.length + 1];
        wallMillis[0] = (double) schedule.startMillis;
        for (int span = 0; span < starts.length; span++) {
            long start = starts[span];
            double millis = (double) ((span + 1 < starts.length ? starts[span + 1] : endMillis) - start);
            boolean mayShow = hasAll(
                    byHourOfWeek,
                    hourOfWeek(start, schedule.zone),
                    hourOfWeek(start + schedule.delayMillis, schedule.zone));
            double perMilli = mayShow ? byHourOfWeek[hourOfWeek(start, schedule.zone)] : 0;
            wallMillis[span + 1] = wallMillis[span] + millis;
            biddingMillis[span + 1] = biddingMillis[span] + (perMilli > 0 ? millis : 0);
            traffic[span + 1] = traffic[span] + perMilli * millis;
        }
        laterTraffic = trafficOver(
                schedule.lastMillis - endMillis,
                hourOfWeek(endMillis, schedule.zone),
                byHourOfWeek,
                schedule.delayMillis);
    }

    public Schedule schedule() {
        return schedule;
    }

    /** Whether the campaign may bid at a wall time of today. */
    public boolean includes(long atMillis) {
        return millisLeftAt(atMillis) > millisLeftAt(atMillis + 1);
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
    private static double trafficOver(long millis, int firstHour, double[] byHourOfWeek, long delayMillis) {
        double sum = 0;
        double spilling = (double) (delayMillis % HOUR_MILLIS) / HOUR_MILLIS;
        for (int hour = 0; hour < WEEK_HOURS && hour * HOUR_MILLIS < millis; hour++) {
            long left = millis - hour * HOUR_MILLIS;
            long weeks = left / (WEEK_HOURS * HOUR_MILLIS);
            long inThisHour = weeks * HOUR_MILLIS + Math.min(HOUR_MILLIS, left % (WEEK_HOURS * HOUR_MILLIS));
            int shown = (int) (delayMillis / HOUR_MILLIS) + firstHour + hour;
            double allowed = (hasAll(byHourOfWeek, firstHour + hour, shown) ? 1 - spilling : 0)
                    + (hasAll(byHourOfWeek, firstHour + hour, shown + 1) ? spilling : 0);
            sum += byHourOfWeek[(firstHour + hour) % WEEK_HOURS] * allowed * (double) inThisHour;
        }
        return sum;
    }

    /** Whether every hour from the first to the last has traffic, also across the week's end. */
    private static boolean hasAll(double[] byHourOfWeek, int first, int last) {
        for (int later = Math.floorMod(last - first, WEEK_HOURS); later >= 0; later--) {
            if (byHourOfWeek[(first + later) % WEEK_HOURS] == 0) {
                return false;
            }
        }
        return true;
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
