package org.tamberlane.auction.response;

import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.auction.text.Output;
import org.tamberlane.campaign.Macro;

/**
 * Text of a bid that is written ahead, with {@link Gaps}. It is one of a row's {@link Clauses}, whose body has
 * a word for each gap and for each piece of the row's {@link TextPool}. An instance writes templates, for one thread.
 */
final class Template {

    /** These end the billing URL or start another term of it. Any other text would run into its last number, so a semicolon goes between. */
    private static final String AFTER_URL = "\"'`<]) \t\r\n\\&;?#";

    private final JsonOutput text = new JsonOutput();
    private final JsonOutput escapedOnce = new JsonOutput();
    private final Clauses out;
    private final TextPool pool;
    private int clause;

    /** Whether the creative has a page for its clicks. Without one, the click macros are text. */
    boolean clicks;

    Template(Clauses out, TextPool pool) {
        this.out = out;
        this.pool = pool;
    }

    /**
     * Appends the template at {@code clause} to a response, and returns where the next clause starts.
     *
     * @param pool where the row's pool starts
     */
    static int fill(long[] words, int clause, int pool, Gaps gaps, Output<?> out) {
        int end = Clauses.end(words, clause);
        for (int at = clause + 1; at < end; at++) {
            if (words[at] < 0) {
                gaps.fill(words[at], out);
            } else {
                out.raw(words, pool, Clauses.high(words[at]), Clauses.low(words[at]));
            }
        }
        return end;
    }

    /** The most bytes that {@link #fill} appends. */
    static long size(long[] words, int clause, boolean withTracker, Context request) {
        long bytes = 0;
        for (int at = clause + 1, end = Clauses.end(words, clause); at < end; at++) {
            bytes += words[at] < 0 ? Gaps.mostBytes(words[at], withTracker, request) : Clauses.low(words[at]);
        }
        return bytes;
    }

    /** Returns the text, to append to. */
    JsonOutput open() {
        return open(0, 0);
    }

    JsonOutput open(int code, int operand) {
        clause = out.open(code, operand);
        text.clear();
        return text;
    }

    /** Appends the inside of a string, in which each {@link Macro} leaves a gap. A native ad's JSON lies in a string of its own. */
    void markup(String markup, boolean escapedTwice) {
        withGaps(markup, escapedTwice, true);
    }

    /** The same for a native ad's own words, which take no address. */
    void words(String words) {
        withGaps(words, true, false);
    }

    private void withGaps(String markup, boolean escapedTwice, boolean takesAddresses) {
        int from = 0;
        for (int at = markup.indexOf("${"); at >= 0; at = markup.indexOf("${", at + 1)) {
            Macro macro = Macro.at(markup, at);
            if (macro == null || !(takesAddresses || macro.isValue()) || (macro.isClick() && !clicks)) {
                continue;
            }
            escaped(markup.substring(from, at), escapedTwice);
            gap(Gaps.wordOf(macro));
            from = markup.indexOf('}', at) + 1;
            boolean endsInToken = macro == Macro.BILLING_URL || macro == Macro.CLICK_URL;
            if (endsInToken && from < markup.length() && AFTER_URL.indexOf(markup.charAt(from)) < 0) {
                text.raw(';');
            }
        }
        escaped(markup.substring(from), escapedTwice);
    }

    void gap(Gaps.Gap gap) {
        gap(gap.word());
    }

    void gap(long word) {
        endText();
        out.add(word);
    }

    private void escaped(String part, boolean twice) {
        if (twice) {
            escapedOnce.clear();
            escapedOnce.escaped(part);
            text.escaped(escapedOnce.bytes(), 0, escapedOnce.length());
        } else {
            text.escaped(part);
        }
    }

    void close() {
        endText();
        out.close(clause);
    }

    private void endText() {
        pool.add(text.bytes(), text.length(), out);
        text.clear();
    }
}
