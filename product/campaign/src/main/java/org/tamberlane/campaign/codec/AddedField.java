package org.tamberlane.campaign.codec;

import java.util.stream.Stream;

/**
 * The fields that a campaign's first layout lacks. They have numbers and no lengths, so a build refuses a campaign with one
 * that it doesn't know, and never bids without a rule that it couldn't read.
 */
enum AddedField {
    STRATEGY(20, 7),
    MIN_CPM(21, 7),
    MODEL(22, 7),
    MODIFIERS(23, 7),
    // It waits for revision 2 as well, which the books check by themselves.
    FEES(24, 9),
    ORDER(40, 7),
    NAMING(41, 7),
    // These two end a creative, which can't be followed by the two above.
    EXCHANGES(40, 7),
    DSA(41, 7),
    WEIGHT(42, 7),
    VAST_URL(43, 7),
    CLICK_URL(44, 7),
    PREVIEW_URL(45, 7),
    SEATS(46, 7),
    FULL_CRID(47, 7),
    CLICK_DOMAINS(48, 9),
    // It follows from the creative's texts, and only keeps them from bidders that would not fill their macros.
    NEWER_MACROS(49, 9),
    USERS(60, 7),
    // No write sets this one, so none need be searched for it. The books add it for bidders, from format 9 on.
    CAP_GROWTH(61, 7);

    static final int NEWEST_FORMAT =
            Stream.of(values()).mapToInt(field -> field.format).max().orElseThrow();

    /** A new field takes the next one, up to 127. */
    final int number;

    /** The books refuse a campaign that sets the field until their shard has this format. */
    final int format;

    AddedField(int number, int format) {
        this.number = number;
        this.format = format;
    }
}
