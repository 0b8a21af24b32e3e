package org.tamberlane.escrow.wire;

import java.util.BitSet;
import java.util.List;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.BidCount;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.ClaimGroup;
import org.tamberlane.escrow.message.Custody;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.Grant;
import org.tamberlane.escrow.message.LargeWant;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.Message.Claims;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.message.Standing;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.message.Winless;

/** The layouts that messages, tokens and stored files share. Each is the fields of one record. */
public final class Parts {
    private static final Notice.Kind[] NOTICE_KINDS = Notice.Kind.values();

    private Parts() {}

    public static void writeReport(WireWriter out, Report report) {
        out.number(report.campaign()).number(report.generation());
        out.number(report.usedNanoUsd()).number(report.returnedNanoUsd()).number(report.wantedNanoUsd());
        out.flag(report.urgent()).number(report.usedStampMillis());
        if (out.has(Format.FORFEITS)) {
            out.number(report.forfeitedNanoUsd());
        }
        if (out.has(Format.SHOWING_DELAYS)) {
            out.number(report.delaySeconds());
        }
        if (out.has(Format.DATED_FORFEITS)) {
            out.number(report.forfeitAgeMillis());
        }
        if (out.has(Format.LARGE_WANTS) && !report.large().isNone()) {
            writeLargeWant(out, report.large());
        }
    }

    public static Report readReport(WireReader in) {
        return new Report(
                in.index(),
                in.index(),
                in.number(),
                in.number(),
                in.number(),
                in.flag(),
                in.amount(),
                in.more() ? in.number() : 0,
                in.more() ? in.index() : 0,
                in.more() ? in.amount() : 0,
                in.more() ? readLargeWant(in) : LargeWant.NONE);
    }

    static void writeLargeWant(WireWriter out, LargeWant want) {
        out.number(want.leastNanoUsd()).number(want.mostNanoUsd());
    }

    static LargeWant readLargeWant(WireReader in) {
        return LargeWant.of(in.amount(), in.amount());
    }

    public static void writeGrant(WireWriter out, Grant grant) {
        out.number(grant.campaign()).number(grant.generation()).number(grant.grantedNanoUsd());
    }

    public static Grant readGrant(WireReader in) {
        return new Grant(in.index(), in.index(), in.number());
    }

    public static void writeListing(WireWriter out, Listing listing) {
        out.number(listing.sequence()).number(listing.campaign()).number(listing.generation());
        out.number(listing.day())
                .flag(listing.open())
                .number(listing.revision())
                .number(listing.bidNanoUsd());
        listing.standing().write(out.flag(listing.scarce()).number(listing.nextDayMillis()));
    }

    public static Listing readListing(WireReader in) {
        return new Listing(
                in.amount(),
                in.index(),
                in.index(),
                in.index(),
                in.flag(),
                in.amount(),
                in.amount(),
                in.flag(),
                in.more() ? in.amount() : 0,
                in.more() ? Standing.read(in) : Standing.ONE);
    }

    public static void writeDefinition(WireWriter out, Definition definition) {
        out.number(definition.sequence()).number(definition.campaign()).bytes(definition.offer());
    }

    public static Definition readDefinition(WireReader in) {
        return new Definition(in.amount(), in.index(), in.bytes());
    }

    public static void writeStops(WireWriter out, Stops stops) {
        out.flag(stops.everything()).list(stops.regions(), WireWriter::text).list(stops.exchanges(), WireWriter::text);
    }

    public static Stops readStops(WireReader in) {
        return new Stops(in.flag(), in.list(WireReader::text), in.list(WireReader::text));
    }

    public static void writeTerms(WireWriter out, LedgerTerms terms) {
        out.number(terms.format())
                .number(terms.shards())
                .number(terms.winWindowMillis())
                .number(terms.openFromMillis())
                .number(terms.epoch())
                .number(terms.closingBeforeMillis())
                .number(terms.windowFromMillis())
                .records(terms.withoutWins(), Parts::writeWinless);
    }

    public static LedgerTerms readTerms(WireReader in) {
        return new LedgerTerms(
                in.index(),
                in.index(),
                in.amount(),
                in.amount(),
                in.number(),
                in.amount(),
                in.more() ? in.amount() : 0,
                in.more() ? in.records(Parts::readWinless) : List.of());
    }

    private static void writeWinless(WireWriter out, Winless winless) {
        out.number(winless.source()).number(winless.bids()).number(winless.wonStampMillis());
        out.list(
                winless.runs(),
                (pair, run) -> pair.number(run.fromStampMillis()).number(run.bids()));
    }

    private static Winless readWinless(WireReader in) {
        return new Winless(
                in.index(),
                in.number(),
                in.more() ? in.number() : Winless.NEVER,
                in.more() ? in.list(pair -> new Winless.Run(pair.amount(), pair.number())) : List.of());
    }

    static void writeCount(WireWriter out, BidCount count) {
        out.number(count.source()).number(count.bids());
    }

    static BidCount readCount(WireReader in) {
        return new BidCount(in.index(), in.number());
    }

    public static void writeBid(WireWriter out, Bid bid) {
        out.number(bid.shard()).number(bid.campaign()).number(bid.generation()).number(bid.day());
        out.number(bid.lease()).number(bid.thread()).number(bid.number()).number(bid.stampMillis());
        out.number(bid.reservedNanoUsd()).number(bid.quantityMillionths()).number(bid.timeMillis());
        out.text(bid.exchange()).text(bid.creative()).text(bid.requestId()).text(bid.impId());
        if (out.has(Format.RECORDS)) {
            out.number(bid.epoch());
        }
        if (out.has(Format.SOURCES)) {
            out.number(bid.source());
        }
    }

    public static Bid readBid(WireReader in) {
        return new Bid(
                in.index(),
                in.index(),
                in.index(),
                in.index(),
                in.amount(),
                in.index(),
                in.amount(),
                in.amount(),
                in.amount(),
                in.amount(),
                in.number(),
                in.text(),
                in.text(),
                in.text(),
                in.text(),
                in.more() ? in.number() : Bid.UNTAGGED,
                in.more() ? in.index() : Bid.NO_SOURCE);
    }

    public static void writeNotice(WireWriter out, Notice notice) {
        boolean tooNew = notice.kind() == Notice.Kind.WIN_WITHOUT_MULTIPLIER && !out.has(Format.RECORDS);
        out.choice(tooNew ? Notice.Kind.WIN : notice.kind()).record(notice.bid(), Parts::writeBid);
        out.number(notice.costNanoUsd()).number(notice.timeMillis());
        if (out.has(Format.RECORDS)) {
            Custody custody = notice.custody();
            out.number(custody.taker()).number(custody.takenStampMillis()).flag(custody.forwarded());
        }
    }

    public static Notice readNotice(WireReader in) {
        return new Notice(
                in.choice(NOTICE_KINDS),
                in.record(Parts::readBid),
                in.amount(),
                in.number(),
                in.more() ? new Custody(in.amount(), in.amount(), in.flag()) : Custody.NONE);
    }

    /** All but the shard. */
    public static WireWriter writeClaims(WireWriter out, Claims claims) {
        out.number(claims.taker()).number(claims.stampMillis()).records(claims.largest(), Parts::writeClaim);
        out.bytes(claims.otherCampaigns().toByteArray()).number(claims.otherNanoUsd());
        if (out.has(Format.NAMED_CLAIMS)) {
            out.records(claims.bids(), Parts::writeBid);
        }
        return out.has(Format.GROUPED_CLAIMS) ? out.list(claims.groups(), ClaimGroupRun::write) : out;
    }

    public static Claims readClaims(WireReader in, int shard) {
        return new Claims(
                shard,
                in.amount(),
                in.amount(),
                in.records(Parts::readClaim),
                BitSet.valueOf(in.bytes()),
                in.amount(),
                in.more() ? in.records(Parts::readBid) : List.of(),
                in.more() ? in.list(ClaimGroup.MOST_ACCOUNTS, new ClaimGroupRun()::read) : List.of());
    }

    private static void writeClaim(WireWriter out, Claim claim) {
        AccountId account = claim.account();
        out.number(account.brokerLease())
                .number(account.campaign())
                .number(account.generation())
                .number(claim.nanoUsd());
        if (out.has(Format.DATED_CLAIMS) && claim.fromStampMillis() > 0) {
            out.number(claim.fromStampMillis());
        }
    }

    private static Claim readClaim(WireReader in) {
        return new Claim(new AccountId(in.amount(), in.index(), in.index()), in.amount(), in.more() ? in.amount() : 0);
    }
}
