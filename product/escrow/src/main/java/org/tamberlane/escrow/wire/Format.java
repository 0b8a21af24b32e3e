package org.tamberlane.escrow.wire;

/**
 * The versions that messages, tokens, log entries, snapshots and win rows share. A shard's log says which one it is
 * at, and what a newer one adds may be used only from then on. docs/formats.md tells how to add a field.
 */
public final class Format {
    /** Fields follow each other with nothing to mark where a group of them ends. So they do in format 2. */
    public static final int FIRST = 1;

    /** Each group of fields is a record with a length, so it can grow. This build starts no log entry in an older one. */
    public static final int RECORDS = 3;

    // Format 4 has a constant for each rule or field that waits for it.

    // Edits and campaigns

    /** An edit of only the price makes a new listing, and no new definition. */
    public static final int LISTED_PRICES = 4;

    // Days and windows

    /** A day shares its money with one later day at a time. */
    public static final int DAYS_SHARE_ONCE = 4;

    /** After a restore, a win opens its bid's day if the backup never had it. */
    public static final int DAYS_SINCE_BACKUP = 4;

    /** A period closes when its own window has passed, even ahead of older ones. */
    public static final int OWN_WINDOWS = 4;

    // Charges and write-offs

    /** What is written off for lateness counts against the budgets before any more is granted. */
    public static final int LATE_WRITE_OFFS = 4;

    /** A price corrects a zero even if neither notice has its multiplier. */
    public static final int PRICE_AFTER_ZERO = 4;

    // Claims and notices

    /** A day's figures by exchange have a limited number of names. */
    public static final int BOUNDED_EXCHANGES = 4;

    // Pacing and leases

    /** A day keeps a mark of where its plan stands, and a small edit no longer starts a new plan. */
    public static final int PLAN_MARKS = 4;

    /** The pacer may recall a generation, and a pause keeps the standing bids. */
    public static final int PACER_RECALLS = 4;

    // Stored bytes

    /** The win rows of one entry are written as differences from the one before, and allotments have no records. */
    public static final int PACKED_ROWS = 4;

    /** Between broker and ledger, and in the log, notices and reports are written as differences from the one before. */
    public static final int PACKED_MESSAGES = 4;

    // Format 5 has one for each of its own.

    /** A notice names its bid's exchange and region, and the books count the bids of each that bring no win. */
    public static final int SOURCES = 5;

    /** Reports and plan marks say how long after its bids a campaign's ads may be shown. */
    public static final int SHOWING_DELAYS = 5;

    /** A listing gives the standing bids of the whole fleet, and a renewal has no watermark. */
    public static final int FLEET_STANDING = 5;
    /** A win whose price may still be corrected keeps its bid's money, and is remembered however many there are. */
    public static final int KEPT_FOR_CORRECTIONS = 5;

    /** Claimants, their closings and the keys of edits are forgotten only for their age, and never for their number. */
    public static final int UNCOUNTED_MEMORY = 5;

    /** The bids of a new win window are stamped from a period of their own. */
    public static final int WINDOW_PERIODS = 5;

    /** A batch of notices may be several runs, so that it is passed on as the bytes that its bidders packed. */
    public static final int JOINED_RUNS = 5;

    // Format 6

    /** A restore keeps the windows of the bids that were open, and grants nothing until they have passed. */
    public static final int RESTORE_WAITS = 6;

    /** A win keeps what its later notices need, however late they come. */
    public static final int LASTING_WINS = 6;

    /** Turns of the stop switch have one order in all shards, and an edit that was given up goes stale. */
    public static final int ORDERED_EDITS = 6;

    /** A majority's earlier date takes a shard that has no campaigns back to it, however far. */
    public static final int DATE_RETURNS = 6;

    /** The last wall time of a silent replica runs on with ledger time. */
    public static final int SILENT_CLOCKS_RUN = 6;

    /** A refused notice counts once for each time that its exchange sent it. */
    public static final int REFUSED_ONCE = 6;

    /** A new time zone moves a campaign's hours only when its day ends. */
    public static final int HOURS_WAIT = 6;

    /** Money that is granted after midnight, in a new generation, needs no room in the day before. */
    public static final int FRESH_DAYS = 6;

    /** A lost bidder's claims, and a silent broker's money, are kept for as long as the promise of their return allows. */
    public static final int LONG_CLAIMS = 6;

    /** A win that is refused as past the horizon, and is not on record, counts against its budgets. */
    public static final int REFUSED_BILLS = 6;

    /** The books note when a source's bids were made, so that a win in one shard discounts the earlier bids of all. */
    public static final int DATED_COUNTS = 6;

    /** Forfeited money has a stamp of its own, so that it waits for no later window. */
    public static final int DATED_FORFEITS = 6;

    /** A day lets go of its share when its own bids' windows have passed, though older periods are still open. */
    public static final int OWN_SHARES = 6;

    /** A report may want money for large bids, which is granted whole or not at all. */
    public static final int LARGE_WANTS = 6;

    // Format 7: time

    /** The shard's wall time never leaps, unless an operator confirms the clocks. */
    public static final int STEADY_TIME = 7;

    // Format 7: edits

    /** The books keep the position at which each setting was last named, and a write may carry a fence. */
    public static final int FENCED_EDITS = 7;

    /** An archived campaign may be deleted. */
    public static final int DELETED_CAMPAIGNS = 7;

    /** Final days are added to totals by month, which outlast them. */
    public static final int MONTHLY_TOTALS = 7;

    // Format 7: restores and old disks

    /** A win that a restore leaves unpaid is written off as such, until an operator states that day's budget. */
    public static final int RESTORE_WRITE_OFFS = 7;

    /** A win that is too old to be told from a repeat is listed at no cost. */
    public static final int UNVERIFIED_WINS = 7;

    /** Each new epoch has a random tag, which its bid ids carry. */
    public static final int RANDOM_EPOCHS = 7;

    // Format 7: users

    /** A token, a notice and a win's row may have further numbers, such as the user's hash. */
    public static final int ADDED_NUMBERS = 7;

    /** The books keep uploaded audiences and erased users. */
    public static final int USERS = 7;
    // Format 7: advertisers and orders

    /** Shards keep advertisers and orders, and listings have their keys. */
    public static final int GROUPS = 7;

    // Format 7: currencies

    /** The first shard keeps rates, and a bid in another currency has its amounts there in its token, notice and win row. */
    public static final int CURRENCIES = 7;

    // Format 7: billing windows
    /** A campaign has accounts for billing windows longer than the win window, and its listing a serial for them. */
    public static final int LONG_WINDOWS = 7;
    /** The losses of a source whose wins follow them free no money. */
    public static final int DOUBTED_LOSSES = 7;

    // Format 7: links

    /** A report marks the exchange of its latest bid, which tells the pacer where a campaign bids before it wins. */
    public static final int EXCHANGE_MARKS = 7;

    // Format 8

    /** A group's budget holds through joinings, time zones and refused wins. */
    public static final int HARD_GROUPS = 8;

    /** A date that a group has ended gets no more money when the group moves west. */
    public static final int ENDED_DATES = 8;

    /** A notice says which multiplier it stated, and the books keep that and its foreign bill for a correction. */
    public static final int STATED_MULTIPLIERS = 8;

    /** A shard's limits count all the bytes that a command stores or touches. */
    public static final int COUNTED_SIZES = 8;

    /** Writes of audiences and rates have conditions, as those of campaigns do. */
    public static final int FENCED_USERS = 8;

    /** The books agree on the user key, end lists by wall time too, and note where that time went back. */
    public static final int STAMPED_USERS = 8;

    /** A bid names all the ids that its request has for the user, and a hex id is filed in lower case. */
    public static final int OTHER_USERS = 8;

    /** A day with write-offs of a restore keeps the budgets that were stated for its groups. */
    public static final int KEPT_STATEMENTS = 8;

    /** A step of ledger time says that periods close later while any broker is silent. */
    public static final int AWAITED_BROKERS = 8;

    /** A win with no believable price counts against its budgets for its whole bid, and costs the least that its notices say. */
    public static final int DOUBTED_PRICES = 8;

    /** After a restore, a notice of a lost bid makes its campaign wait for that bid's billing window. */
    public static final int NOTED_WINDOWS = 8;

    /** A campaign is not deleted while bids that a death or a restore hid may still win. */
    public static final int UNKNOWN_BIDS = 8;

    /** A restore forgets the signing keys' pins. */
    public static final int RESTORE_UNPINS = 8;

    /** After a boot, a count of the time needs a second witness, and one from before a confirmation is none. */
    public static final int TWO_WITNESSES = 8;

    /** A report says when its clocks were read, and nothing from before an outage holds a count of the time back. */
    public static final int FRESH_COUNTS = 8;

    /** After a restore that lost a move east, late wins of the later date share today's budget. */
    public static final int LOST_MOVES = 8;

    /** A bid in a long billing window keeps the win window that it was made under. */
    public static final int LONG_BIDS_KEEP_WINDOW = 8;

    /** A turn of a stop switch names who made it, and the books keep the latest turns. */
    public static final int NAMED_TURNS = 8;

    /** Rates keep their age when the time is set, and skipped dates join their month only when they are final. */
    public static final int UNDONE_DATES = 8;

    /** All of a source's recent wins count in judging its losses. */
    public static final int COUNTED_WINS = 8;

    /** A block of the win log or the history names its ledger, shard and log. */
    public static final int OWNED_BLOCKS = 8;

    // Format 9

    /** A record may end in fields that have a number and a length: see {@link Tag}. */
    public static final int TAGGED_FIELDS = 9;

    // Format 9: spools

    // Format 9: wins and prices

    /** A win that is on record is never refused, a refused bid counts once, and a receipt tells the wrong books from a late notice. */
    public static final int REFUSED_WINS = 9;

    /** A notice that lacks its multiplier has its price and rate, so the books round a joined cost once. */
    public static final int STATED_PRICES = 9;

    /** What a final day left of its budgets pays for its wins that come later. */
    public static final int FINAL_DAYS_PAY = 9;

    /** An unpriced win counts for its bid once, where its kept money and its doubt both counted until its window ended. */
    public static final int DOUBTED_ONCE = 9;

    /** A period's second closing waits for a silent broker, as its first does. */
    public static final int SECOND_GRACE = 9;

    // Format 9: writes

    /** A name, the labels and the end time are parts of their own. Names loosen nothing, and only a later end does. */
    public static final int SPLIT_REST = 9;

    /** A group's write may pin some parts, in place of the version. */
    public static final int GROUP_PINS = 9;

    /** The books note which rows of a keyed file they have stored. */
    public static final int KEYED_ROWS = 9;

    // Format 9: time

    /** Daily budgets that are set while the date is in doubt wait for it, and a false date makes no group forget a day. */
    public static final int DOUBTED_DATES = 9;

    /** Claims that lack some of their taker's wins leave the earlier ones standing. */
    public static final int PARTIAL_CLAIMS = 9;

    /** A majority's wall clocks hold back a count that one clock, or their own earlier word, has put ahead. */
    public static final int HEEDED_CLOCKS = 9;

    // Format 9: erasures

    /** An erasure has its own time for wins, apart from its place among lists, and says whether it was made or handed in. */
    public static final int ORDERED_ERASURES = 9;

    /** A list's end in wall time follows the clocks until a majority has reported since its upload. */
    public static final int REPORTED_ENDS = 9;

    /** The row of a capped win is dated no further ahead of the books than an erasure is. */
    public static final int BOUNDED_WIN_TIMES = 9;

    /** After a restore, only a profiles node's folder that followed the lost books can report for its region. */
    public static final int WITNESSED_ERASURES = 9;

    // Format 9: stores

    /** The books number each growth of a cap past the wins that stores kept for it, so that those are fed again. */
    public static final int CAP_GROWTHS = 9;

    // Format 9: clicks and conversions
    /** A notice may be a click or a conversion, which the books count once and list among the wins. */
    public static final int EVENTS = 9;

    // Format 9: keys

    // Format 9: backups

    /** A block of the win log or the history names the epoch that wrote it. */
    public static final int EPOCH_BLOCKS = 9;

    /** Replicas copy the win log and the history in ranges of bytes, and note on disk what they have yet to fetch. */
    public static final int COPIED_RANGES = 9;

    /** A region has a second switch, which drains it. */
    public static final int DRAINED_REGIONS = 9;

    /** A bidder's status names the limit of its heap. */
    public static final int REPORTED_HEAPS = 9;

    // Format 10: wins

    /** A win's age is judged by when its bidder took it, whether or not it came from a spool. */
    public static final int TAKEN_IN_TIME = 10;

    /** A notice may state a multiplier of zero, which is treated as a price of zero is. */
    public static final int ZERO_MULTIPLIERS = 10;

    /** All money that was open when its holder fell silent is kept for as long as the promise of its return allows. */
    public static final int SILENT_MONEY = 10;

    /** Money that one taker claimed pays for no other's wins. */
    public static final int OWN_CLAIMS = 10;

    /** What a correction takes off a final day's doubt or write-off goes back to that day and the total budgets. */
    public static final int RELEASED_DOUBTS = 10;

    /** A day awaits its statement even if a restore left only fees unpaid. */
    public static final int RESTORED_FEES = 10;

    /** A refused win of a final day waits for a round, if other shards may have what its groups left of that day. */
    public static final int DEFERRED_REFUSALS = 10;

    /** The wins of final days that memory has no room for wait in the history. */
    public static final int STORED_UNPAID_WINS = 10;

    // Format 10: clicks, conversions and additions

    /** Events and additions may be forwarded from a disk, with when they were taken, and a bidder may report lost ones. */
    public static final int FORWARDED_EVENTS = 10;

    /** A conversion past its bid's tenth gets a receipt that says so. */
    public static final int REFUSED_ELEVENTHS = 10;

    // Format 10: writes

    /** The books check all that a write's plan relied on. */
    public static final int PLANNED_VERSIONS = 10;

    /** One command starts a region and ends its drain. */
    public static final int JOINT_TURNS = 10;

    /** The first shard decides between two spellings of a new advertiser's name. */
    public static final int CLAIMED_NAMES = 10;

    // Format 10: time

    /** Nothing is dated by a time that is known to lag, and going back reopens no date that was reported as final. */
    public static final int TRUE_DATES = 10;

    /** A listing says when its day ends, even if the next could not be opened beforehand. */
    public static final int UNPREPARED_DAYS = 10;

    // Format 10: users

    /** Running stores and rebuilt ones judge erasures and additions by one rule. */
    public static final int ONE_ERASURE_RULE = 10;

    /** A store's catalog says which live lists are one advertiser's. */
    public static final int LIST_OWNERS = 10;

    // The range of formats, and their revisions

    /**
     * No shard runs below this, since a leader's first entry raises it. So the constants up to here matter only where stored
     * bytes are read, and where old entries are replayed.
     */
    public static final int OLDEST_LIVE = 8;

    /** For an operator whose running ledger is below that. */
    public static final String HOW_TO_REACH_OLDEST_LIVE =
            "if 0.3.0-beta.3 leads it, run that release's `ledger upgrade`, and if an older one does, stop the whole fleet to upgrade it";

    /** The newest that this build knows. */
    public static final int NEWEST = 10;

    /** A step of ledger time names a revision, which switches on rules that the format's earlier logs did not have. */
    public static final int REVISIONS = 8;

    /** The wall time moves by ledger time while no majority's clocks are heard. */
    public static final int RUNNING_DATE_REVISION = 1;

    /** A refused win of a date that a restore skipped counts against that date's budget. */
    public static final int SKIPPED_BUDGETS_REVISION = 1;

    /** The horizon stands still for its own length after a restore. */
    public static final int RENEWED_HORIZON_REVISION = 1;

    // Revision 2, of format 9: fees

    /** A campaign may have fees, which its bids, notices and win rows carry, and which its budgets bind. */
    public static final int FEES_REVISION = 2;

    /** The {@link #header} of a token or a message that has fees. */
    public static final int FEES_HEADER = 92;

    // Revision 2: users

    /** The first shard keeps live audiences, and its win log has a row for each addition to one. */
    public static final int LIVE_AUDIENCES_REVISION = 2;

    // Revision 2: leaders

    /** The first shard keeps the region in which an operator wants the leaders. */
    public static final int LEADER_REGION_REVISION = 2;

    // Revision 2: pacing and leases

    /** The newest that this build knows. */
    public static final int REVISION = 2;

    /** The format to which revisions from 2 on belong. None of their rules holds before it. */
    public static final int REVISED = 9;

    private static final int FIRST_NAMED_REVISION = 2;
    private static final int REVISIONS_PER_FORMAT = 10;

    private Format() {}

    /** @throws NewerFormatException if only a later version can read it */
    public static void requireKnown(String what, int format) {
        if (format > NEWEST) {
            throw new NewerFormatException(what + " format", format, NEWEST);
        }
    }

    /**
     * The number with which a token, a message or the ledger's terms start if their reader must know a revision, such as 92.
     * Builds before revision 2 take it for a later format, and so treat it as they would that.
     */
    public static int header(int format, int revision) {
        return format < REVISED || revision < FIRST_NAMED_REVISION ? format : format * REVISIONS_PER_FORMAT + revision;
    }

    public static int formatIn(int header) {
        return namesRevision(header) ? header / REVISIONS_PER_FORMAT : header;
    }

    /** The format in a header. It throws a {@link NewerFormatException} if only a later version can read what follows. */
    public static int knownFormatIn(String what, int header) {
        if (namesRevision(header) && (header > header(NEWEST, REVISION) || revisionIn(header) > REVISION)) {
            throw new NewerFormatException(what + " format", header, header(NEWEST, REVISION));
        }
        requireKnown(what, formatIn(header));
        return formatIn(header);
    }

    /** Zero if it names none. */
    public static int revisionIn(int header) {
        return namesRevision(header) ? header % REVISIONS_PER_FORMAT : 0;
    }

    private static boolean namesRevision(int header) {
        return header >= REVISED * REVISIONS_PER_FORMAT;
    }

    /** Returns it, or throws a {@link NewerFormatException} if it has rules that only a later version can follow. */
    public static int knownRevision(int revision) {
        if (revision > REVISION) {
            throw new NewerFormatException("the shard's revision", revision, REVISION);
        }
        return revision;
    }
}
