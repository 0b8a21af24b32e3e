package org.tamberlane.auction.response;

import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.json.Words;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.campaign.Creative;

/**
 * Text of a bid that is written ahead, with gaps for the billing URL. It is one of a row's {@link Clauses}, whose body has
 * a clause for each piece between the gaps. A piece's operand is its number of bytes. An instance writes templates, for one thread.
 */
final class Template {
    private static final String MACRO = Creative.BILLING_MACRO;

    /** The piece being written. */
    final JsonOutput text = new JsonOutput();

    private final JsonOutput escapedOnce = new JsonOutput();
    private final Clauses out;
    private int clause;

    Template(Clauses out) {
        this.out = out;
    }

    /** Appends the template at {@code clause} to a response, and returns where the next clause starts. */
    static int fill(long[] words, int clause, int urlFrom, int urlTo, JsonOutput out) {
        int end = Clauses.end(words, clause);
        for (int piece = clause + 1; piece < end; piece = Clauses.end(words, piece)) {
            if (piece > clause + 1) {
                out.raw(out.bytes(), urlFrom, urlTo - urlFrom);
            }
            out.raw(words, piece + 1, Clauses.operand(words[piece]));
        }
        return end;
    }

    /** Returns the text, to append to. */
    JsonOutput open() {
        clause = out.open(0, 0);
        text.clear();
        return text;
    }

    /** Appends the inside of a string, in which the billing macro leaves a gap. A native ad's JSON lies in a string of its own. */
    void markup(String markup, boolean escapedTwice) {
        int from = 0;
        for (int macro = markup.indexOf(MACRO); macro >= 0; macro = markup.indexOf(MACRO, from)) {
            escaped(markup.substring(from, macro), escapedTwice);
            endPiece();
            from = macro + MACRO.length();
        }
        escaped(markup.substring(from), escapedTwice);
    }

    void escaped(String part, boolean twice) {
        if (twice) {
            escapedOnce.clear();
            escapedOnce.escaped(part);
            text.escaped(escapedOnce.bytes(), 0, escapedOnce.length());
        } else {
            text.escaped(part);
        }
    }

    void close() {
        endPiece();
        out.close(clause);
    }

    private void endPiece() {
        int piece = out.open(0, text.length());
        for (int at = 0; at < text.length(); at += Long.BYTES) {
            out.add(Words.part(text.bytes(), at, Math.min(Long.BYTES, text.length() - at)));
        }
        out.close(piece);
        text.clear();
    }
}
