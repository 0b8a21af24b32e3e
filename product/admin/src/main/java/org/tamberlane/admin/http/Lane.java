package org.tamberlane.admin.http;

/**
 * The kinds of call, each with its own limits, so that none can use up the heap or keep another kind waiting. A call is
 * in one lane at a time, and moves once it knows how large it is.
 */
public enum Lane {
    /** Calls that hold next to nothing, such as an edit whose body has yet to arrive. */
    NONE("calls", Integer.MAX_VALUE, 0),
    /** Reads that need no leader, and so must not wait behind those that are waiting for one. */
    STATUS("reads of the fleet's state", 64, 0),
    READ("reads", 256, 0),
    LARGE_READ("reads of large campaigns, groups and models", 4, 128),
    SEARCH("searches", 4, 0),
    PAGE("pages of campaigns", 8, 0),
    /** Only those that sum many lines count their heap. */
    DOWNLOAD("downloads", 16, 256),
    BACKUP("backups", 2, 0),
    /** Small writes, but for those of campaigns and groups, which have an {@link EditRoom}. */
    EDIT("edits", 512, 0),
    /** Each visits every list while it holds the books, and renewals wait behind those that are in the log. */
    ERASURE("erasures", 64, 0),
    /** Edits of a large campaign's budgets, price or status. */
    LARGE_EDIT("edits of large campaigns", 32, 192),
    /** Those of them that only tighten, or that cut deeply. */
    LARGE_CUT("cuts of large campaigns", 32, 96),
    /** Both kinds, once they are committed. */
    EDIT_ANSWER("answers to edits of large campaigns", 4, 128),
    /** Edits that send or change long lists. */
    UPLOAD("large edits", 4, 192),
    /** Each holds eight bytes for every id. */
    AUDIENCE("uploads of audiences", 2, 0),
    /** More at once could add rows faster than stores take them. */
    ADDITIONS("additions to audiences", 4, 0),
    /** Short files, which wait for no long one. */
    SMALL_ADDITIONS("short additions to audiences", 16, 0),
    BULK("bulk edits", 8, 384);

    /** A body or a stored campaign of more bytes than this is large. */
    public static final int SMALL_BYTES = 64 << 10;

    /** About how much more heap a campaign takes as objects and a JSON tree than as bytes. */
    public static final int EXPANSION = 16;

    final String calls;
    final int maxCalls;
    final long maxBytes;

    Lane(String calls, int maxCalls, int maxMib) {
        this.calls = calls;
        this.maxCalls = maxCalls;
        this.maxBytes = (long) maxMib << 20;
    }

    /** Whether its calls may compute for long. */
    boolean isHeavy() {
        return maxCalls < STATUS.maxCalls;
    }
}
