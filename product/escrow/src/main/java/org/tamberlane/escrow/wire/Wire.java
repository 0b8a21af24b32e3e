package org.tamberlane.escrow.wire;

import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Message.BidsSent;
import org.tamberlane.escrow.message.Message.Claims;
import org.tamberlane.escrow.message.Message.Definitions;
import org.tamberlane.escrow.message.Message.Ended;
import org.tamberlane.escrow.message.Message.FetchDefinitions;
import org.tamberlane.escrow.message.Message.Forward;
import org.tamberlane.escrow.message.Message.Hold;
import org.tamberlane.escrow.message.Message.HoldNoted;
import org.tamberlane.escrow.message.Message.Notices;
import org.tamberlane.escrow.message.Message.Open;
import org.tamberlane.escrow.message.Message.Opened;
import org.tamberlane.escrow.message.Message.PackedDefinitions;
import org.tamberlane.escrow.message.Message.PermitQuery;
import org.tamberlane.escrow.message.Message.PermitVote;
import org.tamberlane.escrow.message.Message.Receipts;
import org.tamberlane.escrow.message.Message.Renewal;
import org.tamberlane.escrow.message.Message.Reply;
import org.tamberlane.escrow.message.Message.Return;
import org.tamberlane.escrow.message.Receipt;

/**
 * Messages as bytes: the oldest format that can read them, then a record of shard, type and the fields in their
 * declared order. Spools and log entries hold messages too, so those of the first formats are still read.
 */
public final class Wire {

    /** The order is part of the format. */
    private enum Type {
        OPEN,
        OPENED,
        RENEWAL,
        REPLY,
        ENDED,
        FETCH_DEFINITIONS,
        DEFINITIONS,
        NOTICES,
        RECEIPTS,
        PERMIT_QUERY,
        CLAIMS,
        PERMIT_VOTE,
        HOLD,
        HOLD_NOTED,
        FORWARD,
        RETURN,
        BIDS_SENT,
        PACKED_DEFINITIONS
    }

    private static final Type[] TYPES = Type.values();
    private static final Receipt[] RECEIPTS = Receipt.values();

    private Wire() {}

    public static byte[] encode(Message message) {
        return encode(message, Format.RECORDS);
    }

    /** For a reader that is known to have at least this format. */
    public static byte[] encode(Message message, int readersFormat) {
        return write(new WireWriter(), message, readersFormat).toBytes();
    }

    /** @throws MalformedException unless the bytes are exactly one message */
    public static Message decode(byte[] bytes) {
        var in = new WireReader(bytes);
        Message message = read(in);
        if (!in.atEnd()) {
            throw new MalformedException("bytes follow the message");
        }
        return message;
    }

    public static WireWriter write(WireWriter out, Message message) {
        return write(out, message, Format.RECORDS);
    }

    public static WireWriter write(WireWriter out, Message message, int readersFormat) {
        int format = switch (message) {
            case BidsSent _ -> Format.SOURCES;
            case Notices _, Renewal _ -> Math.max(readersFormat, Format.RECORDS);
            default -> Format.RECORDS;
        };
        return out.number(format).record(message, (fields, _) -> writeFields(fields, message, format));
    }

    public static Message read(WireReader in) {
        return read(in, false);
    }

    private static Message read(WireReader in, boolean inner) {
        int format = in.header("message");
        return in.record(fields -> readFields(fields, format, inner));
    }

    private static Message readInner(WireReader in, boolean alreadyInner) {
        if (alreadyInner) {
            throw new MalformedException("a message is passed on twice");
        }
        return read(in, true);
    }

    private static WireWriter writeFields(WireWriter out, Message message, int format) {
        out.number(message.shard());
        return switch (message) {
            case Open open ->
                out.choice(Type.OPEN)
                        .number(open.nonce())
                        .text(open.holder())
                        .text(open.region())
                        .flag(open.stranded());
            case Opened opened ->
                out.choice(Type.OPENED)
                        .number(opened.nonce())
                        .number(opened.lease())
                        .number(opened.epoch());
            case Renewal renewal -> writeRenewal(out.choice(Type.RENEWAL), renewal, format);
            case Reply reply -> writeReply(out.choice(Type.REPLY), reply);
            case Ended ended -> out.choice(Type.ENDED).number(ended.lease());
            case FetchDefinitions fetch ->
                out.choice(Type.FETCH_DEFINITIONS).number(fetch.after()).flag(fetch.packed());
            case PackedDefinitions page ->
                out.choice(Type.PACKED_DEFINITIONS)
                        .number(page.after())
                        .number(page.length())
                        .bytes(page.bytes());
            case Definitions page ->
                out.choice(Type.DEFINITIONS).number(page.after()).records(page.definitions(), Parts::writeDefinition);
            case Notices batch -> batch.notices().write(out.choice(Type.NOTICES).number(batch.batch()), format);
            case Receipts batch ->
                out.choice(Type.RECEIPTS)
                        .number(batch.batch())
                        .list(batch.receipts(), WireWriter::choice)
                        .number(batch.repeats())
                        .flag(batch.behind())
                        .number(batch.usualMillis());
            case BidsSent sent ->
                out.choice(Type.BIDS_SENT)
                        .number(sent.id())
                        .number(sent.fromStampMillis())
                        .records(sent.counts(), Parts::writeCount);
            case Claims claims -> Parts.writeClaims(out.choice(Type.CLAIMS), claims);
            case PermitQuery query -> QuorumParts.write(out.choice(Type.PERMIT_QUERY), query);
            case PermitVote vote -> QuorumParts.write(out.choice(Type.PERMIT_VOTE), vote);

            case Hold hold -> QuorumParts.write(out.choice(Type.HOLD), hold);
            case HoldNoted note -> QuorumParts.write(out.choice(Type.HOLD_NOTED), note);
            case Forward forward -> write(out.choice(Type.FORWARD).text(forward.broker()), forward.message());
            case Return answer -> write(out.choice(Type.RETURN).text(answer.broker()), answer.message());
        };
    }

    private static Message readFields(WireReader in, int format, boolean inner) {
        int shard = in.index();
        boolean packed = format >= Format.PACKED_MESSAGES;
        return switch (in.choice(TYPES)) {
            case OPEN -> new Open(shard, in.number(), in.text(), in.text(), in.more() && in.flag());
            case OPENED -> new Opened(shard, in.number(), in.amount(), in.more() ? in.number() : Bid.UNTAGGED);
            case RENEWAL ->
                new Renewal(
                        shard,
                        in.amount(),
                        in.amount(),
                        in.amount(),
                        in.amount(),
                        in.flag(),
                        format == Format.FIRST || format >= Format.FLEET_STANDING ? Renewal.NO_WATERMARK : in.amount(),
                        packed ? in.list(new ReportRun(format)::read) : in.records(Parts::readReport),
                        in.more() ? in.number() : Renewal.NO_KEY,
                        in.more() ? in.index() : 0,
                        in.more() && in.flag(),
                        in.more() ? in.index() : 0,
                        in.more() ? in.amount() : 0);
            case REPLY ->
                new Reply(
                        shard,
                        in.amount(),
                        in.amount(),
                        in.record(QuorumParts::readPermit),
                        in.flag(),
                        in.record(Parts::readStops),
                        in.records(Parts::readGrant),
                        in.records(Parts::readListing),
                        in.flag(),
                        in.record(Parts::readTerms),
                        in.more() ? in.index() : 0,
                        in.more() && in.flag());
            case ENDED -> new Ended(shard, in.amount());
            case FETCH_DEFINITIONS -> new FetchDefinitions(shard, in.amount(), in.more() && in.flag());
            case PACKED_DEFINITIONS -> new PackedDefinitions(shard, in.amount(), in.index(), in.bytes());
            case DEFINITIONS -> new Definitions(shard, in.amount(), in.records(Parts::readDefinition));
            case NOTICES -> new Notices(shard, in.number(), PackedNotices.read(in, format));
            case RECEIPTS ->
                new Receipts(
                        shard,
                        in.number(),
                        in.list(item -> item.choice(RECEIPTS)),
                        in.index(),
                        in.more() && in.flag(),
                        in.more() ? in.index() : 0);
            case BIDS_SENT -> new BidsSent(shard, in.number(), in.amount(), in.records(Parts::readCount));
            case CLAIMS -> Parts.readClaims(in, shard);
            case PERMIT_QUERY -> QuorumParts.readQuery(in, shard);
            case PERMIT_VOTE -> QuorumParts.readVote(in, shard);

            case HOLD -> QuorumParts.readHold(in, shard);
            case HOLD_NOTED -> QuorumParts.readNote(in, shard);
            case FORWARD -> new Forward(shard, in.text(), readInner(in, inner));
            case RETURN -> new Return(shard, in.text(), readInner(in, inner));
        };
    }

    private static WireWriter writeRenewal(WireWriter out, Renewal renewal, int format) {
        out.number(renewal.lease()).number(renewal.sequence()).number(renewal.lastReply());
        out.number(renewal.listingsSeen()).flag(renewal.closing());
        if (format < Format.FLEET_STANDING) {
            out.number(renewal.watermarkMillis());
        }
        if (format >= Format.PACKED_MESSAGES) {
            out.list(renewal.reports(), new ReportRun(format)::write);
        } else {
            out.records(renewal.reports(), Parts::writeReport);
        }
        out.number(renewal.key()).number(renewal.bidders());
        if (out.has(Format.FLEET_STANDING)) {
            out.flag(renewal.wantsStanding());
        }
        if (out.has(Format.REMEMBERED_FLEET)) {
            out.number(renewal.fleetBidders());
        }
        return out.has(Format.WITNESSED_DATES) ? out.number(renewal.wallMillis()) : out;
    }

    private static WireWriter writeReply(WireWriter out, Reply reply) {
        out.number(reply.lease()).number(reply.sequence()).record(reply.permit(), QuorumParts::writePermit);
        out.flag(reply.leaving()).record(reply.stops(), Parts::writeStops);
        return out.records(reply.grants(), Parts::writeGrant)
                .records(reply.listings(), Parts::writeListing)
                .flag(reply.moreListings())
                .record(reply.terms(), Parts::writeTerms)
                .number(reply.bidders())
                .flag(reply.filling());
    }
}
