package org.tamberlane.books.command;

import java.time.DateTimeException;
import java.util.List;
import org.tamberlane.books.BooksSettings;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Message.Claims;
import org.tamberlane.escrow.message.Message.Notices;
import org.tamberlane.escrow.message.Message.Open;
import org.tamberlane.escrow.message.Message.Renewal;
import org.tamberlane.escrow.message.Standing;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.NewerFormatException;
import org.tamberlane.escrow.wire.Wire;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Log entries as bytes. */
public final class CommandCodec {

    /** The order is part of the format. */
    private enum Type {
        STEP,
        WALL_TIME,
        CONFIGURE,
        OPEN_LEASE,
        RENEW,
        SETTLE,
        EDIT,

        SWITCH,
        RESTORE,
        MARK_SCARCE,
        LEARN_ZONES,
        UPGRADE,
        KEEP,
        SET_STANDING,
        MARK_PLAN,
        RECALL,
        COUNT_BIDS,
        COPY_TURNS,
        RESTART_PLAN
    }

    private static final Type[] TYPES = Type.values();

    private CommandCodec() {}

    public static byte[] encode(LogEntry entry) {
        return new WireWriter()
                .header(entry.format())
                .records(entry.commands(), CommandCodec::write)
                .toBytes();
    }

    /** In the newest format, so for a shard that may be behind it, use {@link #encode(LogEntry)}. */
    public static byte[] encode(List<Command> commands) {
        return encode(new LogEntry(Format.NEWEST, commands));
    }

    /** Throws {@link MalformedException} unless the bytes are exactly one entry. */
    public static LogEntry decode(byte[] entry) {
        var in = new WireReader(entry);
        int format = in.header("log entry");
        List<Command> commands;
        try {
            commands = in.records(fields -> read(fields, format));
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new MalformedException("damaged log entry: " + e.getMessage());
        }
        if (!in.atEnd()) {
            throw new MalformedException("bytes follow the log entry");
        }
        return new LogEntry(format, commands);
    }

    private static void write(WireWriter out, Command command) {
        switch (command) {
            case Command.Step step -> {
                out.choice(Type.STEP).number(step.fromMillis()).number(step.byMillis());
                if (out.has(Format.LONG_CLAIMS)) {
                    out.flag(step.afterGap());
                }
            }
            case Command.WallTime time ->
                out.choice(Type.WALL_TIME)
                        .text(time.replica())
                        .number(time.wallMillis())
                        .list(time.members(), WireWriter::text)
                        .optional(time.settings(), BooksSettings::write);
            case Command.Configure configure ->
                out.choice(Type.CONFIGURE).record(configure.settings(), BooksSettings::write);
            case Command.OpenLease open ->
                Wire.write(out.choice(Type.OPEN_LEASE).text(open.peer()), open.open());
            case Command.Renew renew ->
                writeAllotments(
                        Wire.write(out.choice(Type.RENEW).text(renew.peer()), renew.renewal(), out.format()),
                        renew.allotments());
            case Command.Settle settle ->
                Wire.write(out.choice(Type.SETTLE).text(settle.peer()), settle.notices(), out.format())
                        .records(settle.findings(), Finding::write);
            case Command.Keep keep -> Wire.write(out.choice(Type.KEEP), keep.claims());
            case Command.CountBids count -> Wire.write(out.choice(Type.COUNT_BIDS), count.sent());
            case Command.Edit edit -> {
                out.choice(Type.EDIT)
                        .text(edit.actor())
                        .records(edit.writes(), CommandCodec::writeCampaign)
                        .records(edit.zones(), Zone::write)
                        .number(edit.key());
                if (out.has(Format.ORDERED_EDITS)) {
                    out.record(edit.freshness(), Freshness::write);
                }
            }
            case Command.LearnZones learn -> out.choice(Type.LEARN_ZONES).records(learn.zones(), Zone::write);

            case Command.MarkScarce mark ->
                out.choice(Type.MARK_SCARCE)
                        .number(mark.campaign())
                        .number(mark.generation())
                        .flag(mark.scarce());
            case Command.SetStanding set ->
                set.standing()
                        .write(out.choice(Type.SET_STANDING)
                                .number(set.campaign())
                                .number(set.generation()));
            case Command.MarkPlan plan ->
                out.choice(Type.MARK_PLAN)
                        .number(plan.campaign())
                        .number(plan.epochDay())
                        .record(plan.mark(), PlanMark::write);
            case Command.RestartPlan restart -> out.choice(Type.RESTART_PLAN).number(restart.campaign());
            case Command.Recall recall ->
                out.choice(Type.RECALL).number(recall.campaign()).number(recall.generation());
            case Command.Switch flip -> {
                out.choice(Type.SWITCH)
                        .choice(flip.scope())
                        .text(flip.name())
                        .flag(flip.stopped())
                        .number(flip.key());
                if (out.has(Format.ORDERED_EDITS)) {
                    out.number(flip.after());
                }
            }
            case Command.CopyTurns copy -> out.choice(Type.COPY_TURNS).records(copy.turns(), Turn::write);
            case Command.Restore restore -> {
                out.choice(Type.RESTORE).number(restore.wallMillis()).number(restore.winLogEnd());
                if (out.has(Format.RESTORE_WAITS) && restore.nonce() != Command.Restore.NO_NONCE) {
                    out.number(restore.nonce());
                }
            }
            case Command.Upgrade upgrade -> out.choice(Type.UPGRADE).number(upgrade.format());
        }
    }

    private static Command read(WireReader in, int format) {
        return switch (in.choice(TYPES)) {
            case STEP -> new Command.Step(in.amount(), in.amount(), in.more() && in.flag());
            case WALL_TIME ->
                new Command.WallTime(
                        in.text(),
                        in.number(),
                        in.list(WireReader::text),
                        in.more() ? in.optional(BooksSettings::read) : null);
            case CONFIGURE -> new Command.Configure(in.record(BooksSettings::read));
            case OPEN_LEASE -> new Command.OpenLease(in.text(), readMessage(in, Open.class));
            case RENEW -> new Command.Renew(in.text(), readMessage(in, Renewal.class), readAllotments(in, format));
            case SETTLE ->
                new Command.Settle(
                        in.text(), readMessage(in, Notices.class), in.more() ? in.records(Finding::read) : List.of());
            case KEEP -> new Command.Keep(readMessage(in, Claims.class));
            case COUNT_BIDS -> new Command.CountBids(readMessage(in, Message.BidsSent.class));
            case EDIT ->
                new Command.Edit(
                        in.text(),
                        in.records(CommandCodec::readCampaign),
                        in.records(Zone::read),
                        readKey(in),
                        in.more() ? in.record(Freshness::read) : Freshness.ANY);
            case LEARN_ZONES -> new Command.LearnZones(in.records(Zone::read));

            case MARK_SCARCE -> new Command.MarkScarce(in.index(), in.index(), in.flag());
            case SET_STANDING -> new Command.SetStanding(in.index(), in.index(), Standing.read(in));
            case MARK_PLAN -> new Command.MarkPlan(in.index(), in.index(), in.record(PlanMark::read));
            case RESTART_PLAN -> new Command.RestartPlan(in.index());
            case RECALL -> new Command.Recall(in.index(), in.index());
            case SWITCH ->
                new Command.Switch(
                        in.choice(Command.Switch.Scope.values()),
                        in.text(),
                        in.flag(),
                        readKey(in),
                        in.more() ? in.number() : Command.Switch.ANY_TURN);
            case COPY_TURNS -> new Command.CopyTurns(in.records(Turn::read));
            case RESTORE ->
                new Command.Restore(
                        in.amount(), in.more() ? in.amount() : 0, in.more() ? in.amount() : Command.Restore.NO_NONCE);
            case UPGRADE -> new Command.Upgrade(in.header("the upgrade's"));
        };
    }

    private static <M extends Message> M readMessage(WireReader in, Class<M> type) {
        Message message;
        try {
            message = Wire.read(in);
        } catch (NewerFormatException e) {
            throw new MalformedException("a message is newer than its entry: " + e.getMessage());
        }
        if (!type.isInstance(message)) {
            throw new MalformedException("expected a message of type " + type.getSimpleName());
        }
        return type.cast(message);
    }

    private static void writeAllotments(WireWriter out, List<Allotment> allotments) {
        if (out.has(Format.PACKED_ROWS)) {
            out.list(
                    allotments,
                    (item, each) -> item.number(each.campaign())
                            .number(each.generation())
                            .money(each.grantedNanoUsd())
                            .money(each.ceilingNanoUsd()));
        } else {
            out.records(allotments, CommandCodec::writeAllotment);
        }
    }

    private static List<Allotment> readAllotments(WireReader in, int format) {
        return format >= Format.PACKED_ROWS
                ? in.list(item -> new Allotment(item.index(), item.index(), item.money(), item.money()))
                : in.records(CommandCodec::readAllotment);
    }

    private static void writeAllotment(WireWriter out, Allotment allotment) {
        out.number(allotment.campaign()).number(allotment.generation());
        out.number(allotment.grantedNanoUsd()).number(allotment.ceilingNanoUsd());
    }

    private static Allotment readAllotment(WireReader in) {
        return new Allotment(in.index(), in.index(), in.number(), in.number());
    }

    private static void writeCampaign(WireWriter out, CampaignWrite write) {
        out.bytes(CampaignCodec.encode(write.campaign()))
                .number(write.basedOnVersion())
                .optional(write.merge(), Merge::writeTo);
        if (out.has(Format.ORDERED_EDITS)) {
            out.optional(write.guard(), Guard::write);
        }
    }

    private static CampaignWrite readCampaign(WireReader in) {
        return new CampaignWrite(
                CampaignCodec.decodeCampaign(in.bytes()),
                in.number(),
                in.more() ? in.optional(Merge::read) : null,
                in.more() ? in.optional(Guard::read) : null);
    }

    private static long readKey(WireReader in) {
        return in.more() ? in.number() : Command.NO_KEY;
    }
}
