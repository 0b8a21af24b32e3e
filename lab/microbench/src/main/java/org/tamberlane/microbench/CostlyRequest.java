package org.tamberlane.microbench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The costliest requests that we know of, some with campaigns that make them so. JSON here has ' for ". */
public enum CostlyRequest {
    PLAIN,

    // Ordinary requests, to compare with the plain one.
    POPULAR_SEGMENTS,
    PLAIN_BADV,
    BADV_WITH_PATHS,
    STORE_URLS,
    MANY_STORE_URLS,
    ENCODED_PAGE,
    AMP_PAGE,

    // The plain request, or nearly, and 3,000 dearer campaigns that match it but for one rule.
    OUTSIDE_HOURS,
    FLIGHT_ENDED,
    SITE_BLOCKED,
    NO_CONSENT,
    NO_CATEGORY,
    ADVERTISER_BLOCKED,
    OTHER_EXCHANGE,

    // Requests at the limits.
    IMPS_AND_SEGMENTS,
    IMPS_THAT_NOTHING_FITS,
    IMPS_AND_CATEGORIES,
    SHARED_DEALS,
    MANY_FORMATS,
    NATIVE_ASSETS,
    BROKEN_NATIVE_REQUESTS,
    INTERNATIONAL_WADOMAIN,
    LONG_SITE_CAT,
    UNTIDY_SITE_CAT,
    EXPANDING_BADV,
    INTERNATIONAL_BADV,
    LONG_BADV,
    LONG_BCAT,
    LONG_BATTR,
    LONG_BUNDLE,
    REPEATED_PAGES,
    REPEATED_COPIES,
    REPEATED_BCAT,
    FOREIGN_LANGUAGES,
    LONG_CITY,
    LONG_CONSENT;

    private static final int RIVALS = 3_000;
    private static final String BANNER = "'banner':{'w':300,'h':250}";
    private static final String SITE = "'site':{'domain':'news.example','page':'https://news.example/a/story'}";
    private static final String CREATIVE = "'type':'banner','sizes':['300x250'],'markup':'m'";
    private static final String CATEGORY = ",'categories':['IAB1']";

    /** Writes each into the folder that is named, for {@code lab/measure/first-requests}. */
    public static void main(String[] arguments) throws IOException {
        for (CostlyRequest request : values()) {
            Files.writeString(Path.of(arguments[0], request + ".json"), request.json());
        }
    }

    /** Padded to the size of a usual request. */
    String json() {
        return ("{'id':'r','ext':{'pad':[" + list(60, i -> "{'k" + i + "':'some text to skip'}") + "]}," + fields()
                        + "}")
                .replace('\'', '"');
    }

    /** Beside the workload's. The cheapest bids on any plain request. */
    List<String> campaigns() {
        List<String> all = new ArrayList<>(List.of(campaign("0.50", "", "cheap.example", CREATIVE + CATEGORY)));
        DayOfWeek later = LocalDate.now(ZoneOffset.UTC).plusDays(3).getDayOfWeek();
        for (int i = 0; i < RIVALS; i++) {
            String rule = switch (this) {
                case OUTSIDE_HOURS -> "'targeting':{'hours_of_week':[" + (24 * later.ordinal() + i % 24) + "]},";
                case FLIGHT_ENDED -> "'end_time':'2020-01-01T00:00:00Z',";
                case SITE_BLOCKED ->
                    "'targeting':{'blocked_properties':['news.example'," + strings(200, "b" + i + "-#.example") + "]},";
                case NO_CONSENT -> "'targeting':{'blocked_segments':['child']},";
                case OTHER_EXCHANGE -> "'targeting':{'exchanges':['other']},";
                case SHARED_DEALS -> "'targeting':{'deals':['d" + i % 1000 + "']},";
                case NO_CATEGORY, ADVERTISER_BLOCKED, MANY_FORMATS, NATIVE_ASSETS -> "";
                default -> null;
            };
            if (rule != null) {
                String creative = this == NATIVE_ASSETS
                        ? "'type':'native','assets':[{'type':'title','text':'A title'}]"
                        : CREATIVE;
                all.add(campaign(
                        1 + i % 9 + "." + i % 97,
                        rule,
                        "rival.example",
                        creative + (this == NO_CATEGORY ? "" : CATEGORY)));
            }
        }
        return all;
    }

    private String fields() {
        String plain = imps(1, BANNER) + SITE;
        return switch (this) {
            case PLAIN, OUTSIDE_HOURS, FLIGHT_ENDED, SITE_BLOCKED, OTHER_EXCHANGE -> plain;
            case POPULAR_SEGMENTS -> plain + segments(400);
            case PLAIN_BADV -> plain + ",'badv':[" + strings(50, "brand#.example") + "]";
            case BADV_WITH_PATHS ->
                plain + ",'badv':[" + strings(50, "https://www.brand#.example/shop/offers?x=1") + "]";
            case STORE_URLS -> plain + storeUrls(25);
            case MANY_STORE_URLS -> plain + storeUrls(150);
            case ENCODED_PAGE ->
                imps(1, BANNER)
                        + "'site':{'domain':'news.example','page':'https%3A%2F%2Fnews.example%2Fworld%2F2027%2Fa-long-story%3Fref%3Dhome'}";
            case AMP_PAGE ->
                imps(1, BANNER) + "'site':{'page':'https://news-example.cdn.ampproject.org/c/s/news.example/a/story'}";
            case NO_CONSENT -> plain + ",'regs':{'gdpr':1}";
            case NO_CATEGORY -> plain + ",'bcat':['IAB25']";
            case ADVERTISER_BLOCKED -> plain + ",'badv':['rival.example']";
            case IMPS_AND_SEGMENTS -> imps(128, BANNER) + SITE + segments(5_000);
            case IMPS_THAT_NOTHING_FITS ->
                imps(128, "'banner':{'format':[{'wratio':17,'hratio':1}]}") + SITE + segments(5_000);
            case IMPS_AND_CATEGORIES -> imps(128, BANNER) + "'site':{'cat':[" + strings(5_000, "#") + "]}";
            case SHARED_DEALS ->
                imps(128, BANNER) + "'pmp':{'deals':[" + list(1_000, i -> "{'id':'d" + i + "','bidfloor':99}") + "]}";
            case MANY_FORMATS ->
                imps(50, "'banner':{'format':[" + list(1_000, i -> "{'w':" + (i + 1) + ",'h':7}") + "]}") + SITE;
            case NATIVE_ASSETS ->
                imps(
                                40,
                                "'native':{'request':{'assets':[" + list(999, i -> "{'id':" + i + ",'title':{}}")
                                        + ",{'id':1,'required':1}]}}")
                        + SITE;
            case BROKEN_NATIVE_REQUESTS -> imps(1, "'native':{" + list(60_000, _ -> "'request':'{x'") + "}") + SITE;
            case INTERNATIONAL_WADOMAIN ->
                imps(
                                1,
                                BANNER + ",'pmp':{'deals':[{'id':'d','wadomain':[" + strings(40_000, "bücher#.example")
                                        + "]}]}")
                        + SITE;
            case LONG_SITE_CAT -> imps(1, BANNER) + "'site':{'cat':[" + strings(100_000, "IAB7-1") + "]}";
            case UNTIDY_SITE_CAT -> imps(1, BANNER) + "'site':{'cat':[" + strings(100_000, "iab 7_1") + "]}";
            case EXPANDING_BADV -> plain + ",'badv':[" + strings(8, "\ufdfa".repeat(650)) + "]";
            case INTERNATIONAL_BADV -> plain + ",'badv':[" + strings(2_000, "ü#.ü") + "]";
            case LONG_BADV -> plain + ",'badv':[" + strings(90_000, "#.ex") + "]";
            case LONG_BCAT -> plain + ",'bcat':[" + strings(100_000, "c#") + "]";
            case LONG_BATTR ->
                imps(1, "'banner':{'w':300,'h':250,'api':[" + list(140_000, i -> "" + i * 7919 % 999_983) + "]}")
                        + SITE;
            case LONG_BUNDLE ->
                imps(1, BANNER) + "'app':{" + list(400, _ -> "'bundle':'" + "\ufdfa".repeat(650) + "'") + "}";
            case REPEATED_PAGES ->
                imps(1, BANNER) + "'site':{" + list(3_500, _ -> "'page':'" + "a.".repeat(125) + "b'") + "}";
            case REPEATED_COPIES ->
                imps(1, BANNER) + "'site':{" + list(20_000, _ -> "'page':'a-ü.cdn.ampproject.org/c/s/ü.example'") + "}";
            case REPEATED_BCAT -> plain + "," + list(50_000, _ -> "'bcat':'IAB7-1'");
            case FOREIGN_LANGUAGES -> plain + ",'wlang':[" + strings(190_000, "É") + "]";
            case LONG_CITY -> plain + ",'device':{'geo':{'city':'" + "Σİ".repeat(20_000) + "'}}";
            case LONG_CONSENT ->
                plain + ",'user':{'consent':'" + "C".repeat(1_000_000) + "','data':[{'segment':[{'id':'s1'}]}]}";
        };
    }

    private static String campaign(String cpm, String rule, String domain, String creative) {
        return "{'id':'c','advertiser':'a','daily_budget':1,'bid_cpm':'%s',%s'creatives':[{'id':'c','domain':'%s',%s}]}"
                .formatted(cpm, rule, domain, creative)
                .replace('\'', '"');
    }

    private static String imps(int count, String fields) {
        return "'imp':[" + list(count, i -> "{'id':'" + i + "'," + fields + "}") + "],";
    }

    private static String segments(int count) {
        return ",'user':{'data':[{'segment':[" + list(count, i -> "{'id':'s" + i + "'}") + "]}]}";
    }

    private static String storeUrls(int ofEachStore) {
        return ",'bapp':[" + strings(ofEachStore, "https://play.google.com/store/apps/details?id=com.example.app#")
                + "," + strings(ofEachStore, "https://apps.apple.com/us/app/a-game/id12345#") + "]";
    }

    /** Each has its number in place of #. */
    private static String strings(int count, String pattern) {
        return list(count, i -> "'" + pattern.replace("#", Integer.toString(i)) + "'");
    }

    private static String list(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(","));
    }
}
