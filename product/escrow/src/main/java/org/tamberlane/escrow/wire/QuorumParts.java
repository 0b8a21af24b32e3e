package org.tamberlane.escrow.wire;

import java.util.List;
import org.tamberlane.escrow.message.FeedPosition;
import org.tamberlane.escrow.message.Message.Hold;
import org.tamberlane.escrow.message.Message.HoldNoted;
import org.tamberlane.escrow.message.Message.PermitQuery;
import org.tamberlane.escrow.message.Message.PermitVote;
import org.tamberlane.escrow.message.PermitTerms;
import org.tamberlane.escrow.message.Stops;

/** The layouts of the messages that give permits without a leader. */
public final class QuorumParts {
    private static final PermitVote.Route[] ROUTES = PermitVote.Route.values();

    private QuorumParts() {}

    public static void writePosition(WireWriter out, FeedPosition position) {
        out.number(position.listing()).number(position.stampMillis());
    }

    public static FeedPosition readPosition(WireReader in) {
        return new FeedPosition(in.amount(), in.amount());
    }

    static void writePermit(WireWriter out, PermitTerms permit) {
        out.number(permit.nanos()).number(permit.stampMillis()).number(permit.loggedStampMillis());
        out.list(permit.held(), (item, campaign) -> item.number(campaign));
    }

    static PermitTerms readPermit(WireReader in) {
        return new PermitTerms(in.amount(), in.amount(), in.amount(), in.list(WireReader::index));
    }

    static WireWriter write(WireWriter out, PermitQuery query) {
        return out.number(query.id())
                .record(query.applied(), QuorumParts::writePosition)
                .flag(query.takesStops());
    }

    static PermitQuery readQuery(WireReader in, int shard) {
        return new PermitQuery(shard, in.number(), in.record(QuorumParts::readPosition), in.more() && in.flag());
    }

    static WireWriter write(WireWriter out, PermitVote vote) {
        out.number(vote.query()).number(vote.permitNanos()).number(vote.coveredNanos());
        writeMemberLists(out.list(vote.held(), (item, campaign) -> item.number(campaign)), vote.memberLists());
        out.number(vote.term()).choice(vote.route()).number(vote.heldFrom());
        return out.record(vote.stops(), Parts::writeStops);
    }

    static PermitVote readVote(WireReader in, int shard) {
        return new PermitVote(
                shard,
                in.number(),
                in.amount(),
                in.number(),
                in.list(WireReader::index),
                readMemberLists(in),
                in.amount(),
                in.choice(ROUTES),
                in.index(),
                in.more() ? in.record(Parts::readStops) : Stops.NONE);
    }

    static WireWriter write(WireWriter out, Hold hold) {
        out.number(hold.id()).number(hold.sentNanos()).number(hold.campaign()).flag(hold.urgent());
        out.optional(hold.settledAt(), QuorumParts::writePosition).flag(hold.andNewer());
        return out.record(hold.only(), Parts::writeStops);
    }

    static Hold readHold(WireReader in, int shard) {
        return new Hold(
                shard,
                in.number(),
                in.number(),
                in.index(),
                in.flag(),
                in.optional(QuorumParts::readPosition),
                in.flag(),
                in.more() ? in.record(Parts::readStops) : Stops.EVERYTHING);
    }

    static WireWriter write(WireWriter out, HoldNoted note) {
        return writeMemberLists(out.number(note.id()).number(note.sentNanos()).flag(note.settled()), note.memberLists())
                .number(note.sinceNanos())
                .flag(note.gated());
    }

    static HoldNoted readNote(WireReader in, int shard) {
        return new HoldNoted(
                shard, in.number(), in.number(), in.flag(), readMemberLists(in), in.number(), in.more() && in.flag());
    }

    private static WireWriter writeMemberLists(WireWriter out, List<List<String>> lists) {
        return out.list(lists, (item, members) -> item.list(members, WireWriter::text));
    }

    private static List<List<String>> readMemberLists(WireReader in) {
        return in.list(item -> item.list(WireReader::text));
    }
}
