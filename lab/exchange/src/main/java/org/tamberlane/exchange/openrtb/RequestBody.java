package org.tamberlane.exchange.openrtb;

import java.util.Base64;
import java.util.List;
import org.tamberlane.exchange.net.Text;
import org.tamberlane.exchange.workload.Dice;
import org.tamberlane.exchange.workload.Request;

/**
 * Writes a request's facts as 1.5 to 4 KB of OpenRTB 2.6 JSON. The rest of it, which no generated campaign reads, is
 * what exchanges really pad requests with: devices, identifiers, supply chains. The two exchanges order keys
 * differently.
 */
public final class RequestBody {
    private static final int LEAST_BYTES = 1500;

    /** An extended id and the request's end always fit between this and 4 KB. */
    private static final int MOST_PADDED_BYTES = 3700;

    private static final String NOISE = noise();
    private static final List<String> ID_SOURCES = List.of(
            "sharedid.example", "id5.example", "ramp.example", "uid.example", "pubcid.example", "panorama.example");
    private static final List<String> DEVICES = List.of(
            device(
                    2,
                    "Windows",
                    "10",
                    "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/141.0.0.0 Safari/537.36"),
            device(
                    2,
                    "macOS",
                    "15.6",
                    "Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/18.6 Safari/605.1.15"),
            device(
                    4,
                    "iOS",
                    "18.6",
                    "Mozilla/5.0 (iPhone; CPU iPhone OS 18_6 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Mobile/15E148"),
            device(
                    4,
                    "Android",
                    "15",
                    "Mozilla/5.0 (Linux; Android 15; SM-S921B; wv) AppleWebKit/537.36 (KHTML, like Gecko) Version/4.0 Chrome/140.0.7339.207 Mobile Safari/537.36"),
            device(
                    5,
                    "Android",
                    "14",
                    "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/141.0.0.0 Safari/537.36"));
    private static final String CLIENT_HINTS = """
            ,"sua":{"source":2,"mobile":0,"architecture":"x86","browsers":[{"brand":"Chromium","version":["141","0",\
            "7390","65"]},{"brand":"Not?A_Brand","version":["8"]}],"platform":{"brand":"Windows","version":["15"]}}""";

    private final Request request;
    private final Dice dice;
    private final String currencies;
    private final int windowSeconds;
    private final String userId;
    private final Text out;

    private RequestBody(Request request, Dice dice, String currencies, int windowSeconds, String userId, Text out) {
        this.currencies = currencies;
        this.userId = userId;
        this.windowSeconds = windowSeconds;
        this.request = request;
        this.dice = dice;
        this.out = out;
    }

    public static void write(long seed, String id, Request request, Text out) {
        write(seed, id, request, 0, out);
    }

    /** Pads the body with extended ids to about {@code bytes}, or if that is 0 to a random size. */
    public static void write(long seed, String id, Request request, int bytes, Text out) {
        write(seed, id, request, bytes, "\"USD\"", 0, "", out);
    }

    /** With these JSON strings in its {@code cur}, and an {@code exp} in each imp unless that is zero. An empty user id stands for a new one. */
    public static void write(
            long seed,
            String id,
            Request request,
            int bytes,
            String currencies,
            int windowSeconds,
            String userId,
            Text out) {
        new RequestBody(
                        request,
                        new Dice(seed, Dice.Subject.BODY, request.stream(), request.number()),
                        currencies,
                        windowSeconds,
                        userId,
                        out)
                .write(id, bytes);
    }

    private void write(String id, int bytes) {
        double skew = dice.fraction();
        int paddedLength = out.length()
                + (bytes > 0 ? bytes : LEAST_BYTES + (int) (skew * skew * (MOST_PADDED_BYTES - LEAST_BYTES)));
        out.add("{\"id\":\"").add(id).add("\"");
        if (request.finalLosses()) {
            terms();
            supplyChain();
            device();
            property();
            imps();
            user(paddedLength);
        } else {
            imps();
            property();
            device();
            supplyChain();
            user(paddedLength - 50);
            terms();
        }
        out.add("}");
    }

    private void terms() {
        out.add(",\"at\":1,\"tmax\":")
                .add(request.tmaxMillis())
                .add(",\"cur\":[")
                .add(currencies)
                .add("],\"regs\":{\"coppa\":0}");
        strings(",\"bcat\":[\"", request.blockedCategories());
        strings(",\"badv\":[\"", request.blockedDomains());
    }

    private void imps() {
        int id = 0;
        for (Request.Imp imp : request.imps()) {
            out.add(id++ == 0 ? ",\"imp\":[{\"id\":\"" : ",{\"id\":\"").add(id).add("\",\"banner\":{");
            size(imp.sizes().getFirst());
            String opening = ",\"format\":[{";
            for (String size : imp.sizes()) {
                out.add(opening);
                size(size);
                opening = "},{";
            }
            out.add("}],\"pos\":").add(dice.below(4)).add(",\"topframe\":1,\"api\":[3,5,7]},\"tagid\":\"");
            noise(12).add("\",\"secure\":1,\"instl\":0");
            if (windowSeconds > 0) {
                out.add(",\"exp\":").add(windowSeconds);
            }
            int cents = (int) (imp.floorNanoUsd() / 10_000);
            if (cents > 0) {
                out.add(",\"bidfloor\":")
                        .add(cents / 100)
                        .add(cents % 100 < 10 ? ".0" : ".")
                        .add(cents % 100);
                out.add(",\"bidfloorcur\":\"USD\"");
            }
            out.add(",\"metric\":[{\"type\":\"viewability\",\"value\":0.").add(dice.between(10, 99));
            out.add(",\"vendor\":\"EXCHANGE\"}],\"ext\":{\"gpid\":\"/")
                    .add(dice.below(99_999))
                    .add("/slot\"}}");
        }
        out.add("]");
    }

    private void property() {
        if (request.app()) {
            out.add(",\"app\":{\"bundle\":\"").add(request.property());
            out.add("\",\"ver\":\"4.").add(dice.below(30)).add("\",\"storeurl\":\"https://store.example/details?id=");
            out.add(request.property());
        } else {
            out.add(",\"site\":{\"domain\":\"").add(request.property());
            out.add("\",\"ref\":\"https:\\/\\/search.example\\/\",\"page\":\"https://")
                    .add(request.property())
                    .add("/");
            noise(dice.between(10, 90));
        }
        out.add("\",\"id\":\"")
                .add(dice.below(1_000_000))
                .add("\",\"cat\":[\"IAB")
                .add(dice.between(1, 22));
        out.add("\"],\"publisher\":{\"id\":\"").add(dice.below(50_000));
        out.add("\",\"name\":\"M\\u00e9dia Group\"},\"content\":{\"language\":\"en\"}}");
    }

    private void device() {
        out.add(dice.oneOf(DEVICES)).add(dice.between(1, 254));
        out.add(request.optedOut() ? "\",\"dnt\":1,\"lmt\":1,\"ifa\":\"" : "\",\"dnt\":0,\"lmt\":0,\"ifa\":\"");
        (userId.isEmpty() ? noise(36) : out.add(userId))
                .add("\",\"geo\":{\"country\":\"")
                .add(request.country());
        out.add("\",\"lat\":").add(dice.below(60)).add(".").add(dice.below(10_000));
        out.add(",\"lon\":-").add(dice.below(120)).add(".").add(dice.below(10_000));
        out.add(",\"type\":2,\"zip\":\"").add(dice.between(10_000, 99_999)).add("\"}");
        out.add(dice.chance(0.3) ? CLIENT_HINTS : "").add("}");
    }

    private void supplyChain() {
        out.add(",\"source\":{\"fd\":1,\"tid\":\"");
        noise(36).add("\",\"schain\":{\"complete\":1,\"ver\":\"1.0\",\"nodes\":[");
        for (int hops = dice.between(1, 3); hops > 0; hops--) {
            out.add("{\"asi\":\"seller").add(dice.below(200)).add(".example\",\"sid\":\"");
            noise(8).add(hops > 1 ? "\",\"hp\":1}," : "\",\"hp\":1}]}}");
        }
    }

    private void user(int paddedLength) {
        out.add(",\"user\":{\"id\":\"");
        noise(28).add("\"");
        String opening = ",\"data\":[{\"id\":\"7\",\"name\":\"audiences.example\",\"segment\":[{\"id\":\"";
        for (String segment : request.segments()) {
            out.add(opening).add(segment);
            opening = "\"},{\"id\":\"";
        }
        out.add(request.segments().isEmpty() ? "" : "\"}]}]");
        opening = ",\"eids\":[{\"source\":\"";
        do {
            out.add(opening).add(dice.oneOf(ID_SOURCES)).add("\",\"uids\":[{\"id\":\"");
            noise(dice.between(24, 120)).add("\",\"atype\":1}]}");
            opening = ",{\"source\":\"";
        } while (out.length() < paddedLength);
        out.add("]}");
    }

    private void size(String size) {
        int x = size.indexOf('x');
        out.add("\"w\":").add(size, 0, x).add(",\"h\":").add(size, x + 1, size.length());
    }

    private void strings(String opening, List<String> values) {
        for (int i = 0; i < values.size(); i++) {
            out.add(i == 0 ? opening : "\",\"").add(values.get(i));
        }
        out.add(values.isEmpty() ? "" : "\"]");
    }

    private Text noise(int length) {
        int from = dice.below(NOISE.length() - length);
        return out.add(NOISE, from, from + length);
    }

    private static String noise() {
        var dice = new Dice(0, Dice.Subject.BODY, 0, 0);
        byte[] bytes = new byte[48 * 1024];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) dice.bits();
        }
        return Base64.getUrlEncoder().encodeToString(bytes);
    }

    private static String device(int type, String system, String version, String userAgent) {
        return """
                ,"device":{"ua":"%s","devicetype":%d,"os":"%s","osv":"%s","js":1,"language":"en","connectiontype":2,\
                "pxratio":2.0,"ip":"203.0.113.""".formatted(userAgent, type, system, version);
    }
}
