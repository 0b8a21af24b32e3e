package org.tamberlane.bidder.browser;

import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.notice.EventEndpoint;
import org.tamberlane.bidder.settings.CookieSettings;
import org.tamberlane.bidder.url.Parameters;
import org.tamberlane.escrow.message.Addition;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.escrow.token.PixelNames;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.Request;

/**
 * Adds a browser's user to a live audience. It answers at once, and the addition goes to the first shard as a click does,
 * behind the wins. Belongs to one thread.
 */
public final class PixelEndpoint {
    private static final Answer TAKEN = Answer.NO_CONTENT.forBrowsers();
    private static final Answer NOT_OURS = Answer.error(
                    403, "not a pixel of ours; add only the privacy parameters and a cache buster to one")
            .forBrowsers();
    private static final Answer ONLY_GET = Answer.methodNotAllowed("GET").forBrowsers();

    /** By its usual names, or as a number that is too long for any signal. */
    private static final String CACHE_BUSTER =
            "(?i:cb|cache_?bust(?:er)?|nocache|gtmcb|ord|rnd|rand(?:om)?|ts|timestamp|_)=.*|(?:\\w++=)?(?:\\d*+\\.)?\\d{4,}+";

    /** Marks the call that follows our redirect. */
    private static final String AGAIN = "again=1";

    private static final Pattern KNOWN_PARAMETER =
            Pattern.compile("(?s)" + Visitors.SIGNALS + "=.*|" + CACHE_BUSTER + "|" + AGAIN + "|");

    private record Keys(String userKey, PixelNames names, UserHasher hasher) {}

    /** Where additions go. The fields are filled again for the next. */
    @FunctionalInterface
    public interface Committer {
        void submit(NoticeFields addition, NoticeCommitter.Sender sender, int ticket);
    }

    private final Visitors visitors;
    private final Committer firstShard;
    private final LongSupplier wallMillis;
    private final Meters meters;
    private final NoticeCommitter.Sender counter;
    private final NoticeFields notice = new NoticeFields();
    private @Nullable Keys keys;

    /** @param wallMillis as near to the books' as this bidder knows */
    public PixelEndpoint(Visitors visitors, Committer firstShard, LongSupplier wallMillis, Meters meters) {
        this.visitors = visitors;
        this.firstShard = firstShard;
        this.wallMillis = wallMillis;
        this.meters = meters;
        counter = (_, outcome) -> meters.countEvent(PixelNames.KIND, outcome);
    }

    public Answer answer(String name, Request request, CookieSettings settings) {
        if (!request.hasMethod("GET") && !request.hasMethod("HEAD")) {
            return ONLY_GET;
        }
        Keys own = keysOf(settings);
        OptionalLong pixel =
                own != null && isUnchanged(request.target(), name) ? own.names.verify(name) : OptionalLong.empty();
        if (own == null || pixel.isEmpty()) {
            meters.countEvent(PixelNames.KIND, NoticeOutcome.NOT_OURS);
            return NOT_OURS;
        }
        if (EventEndpoint.isOnlyLooking(request) && !EventEndpoint.isPrerendering(request)) {
            return TAKEN;
        }
        Visitor visitor = visitors.of(request, settings, true);
        if (visitor == null) {
            meters.countOptedOutPixel();
            return TAKEN;
        }
        if (visitor.newCookie() != null) {
            return askAgain(visitor, request.target());
        }
        long user = own.hasher.hash(visitor.id());
        // A cookie may hold a placeholder, which names nobody.
        if (user != UserHasher.NO_USER) {
            firstShard.submit(new Addition(pixel.getAsLong(), user, wallMillis.getAsLong()).into(notice), counter, 0);
        }
        return TAKEN;
    }

    /** A browser that drops the cookie would be a new member at each call, whom no bid request ever names. */
    private static Answer askAgain(Visitor visitor, String target) {
        int query = target.indexOf('?');
        if (query >= 0 && Parameters.pairs(target.substring(query + 1)).anyMatch(AGAIN::equals)) {
            return TAKEN;
        }
        return visitor.marking(Answer.redirect((query < 0 ? "?" : target.substring(query) + "&") + AGAIN)
                .forBrowsers());
    }

    /** A misspelt privacy parameter would otherwise pass for no signal. */
    private static boolean isUnchanged(String target, String name) {
        int query = target.indexOf('?');
        return (query < 0 ? target : target.substring(0, query)).endsWith("/" + PixelNames.KIND + "/" + name)
                && (query < 0
                        || Parameters.pairs(target.substring(query + 1)).allMatch(KNOWN_PARAMETER.asMatchPredicate()));
    }

    private @Nullable Keys keysOf(CookieSettings settings) {
        if (settings.userKey() == null) {
            return null;
        }
        String key = settings.userKey().text();
        if (keys == null || !keys.userKey.equals(key)) {
            keys = new Keys(key, new PixelNames(key), new UserHasher(key));
        }
        return keys;
    }
}
