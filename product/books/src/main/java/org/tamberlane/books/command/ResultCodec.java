package org.tamberlane.books.command;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Results as bytes, for a replica that forwarded an entry to the leader. */
public final class ResultCodec {

    /** The order is part of the format. */
    private enum Type {
        DONE,
        ANSWER,
        EDITED,
        RESTORED,
        REFUSED,
        FAILED,
        LATE,
        TURNED,
        FENCED,
        GROUP_WRITTEN,
        BALANCES
    }

    private ResultCodec() {}

    public static byte[] encode(List<Result> results) {
        return encode(new WireWriter(), results);
    }

    /** For the books to keep: the same bytes in every build. */
    public static byte[] encodeKept(Result result) {
        return encode(new WireWriter().forRows().inFormat(Format.TAGGED_FIELDS), List.of(result));
    }

    private static byte[] encode(WireWriter out, List<Result> results) {
        return out.number(Format.RECORDS).records(results, ResultCodec::write).toBytes();
    }

    public static List<Result> decode(byte[] bytes) {
        var in = new WireReader(bytes);
        in.header("result");
        return in.records(ResultCodec::read);
    }

    private static void write(WireWriter out, Result result) {
        switch (result) {
            case Result.Refused refused -> out.choice(Type.REFUSED).text(refused.reason());
            case Result.Failed failed ->
                out.choice(Type.FAILED).text(failed.cause().toString());
            case Result.Late late -> out.choice(Type.LATE).number(late.ledgerMillis());
            case Result.Turned turned ->
                writePosition(out.choice(Type.TURNED).records(turned.turns(), Turn::write), turned.position());
            case Result.Fenced fenced -> writePosition(out.choice(Type.FENCED), fenced.position());
            case Result.GroupWritten written ->
                writePosition(
                        out.choice(Type.GROUP_WRITTEN)
                                .choice(written.kind())
                                .optional(written.group(), GroupCommand::writeGroup)
                                .records(written.zones(), Zone::write),
                        written.position());
            case Result.Balances all -> out.choice(Type.BALANCES).records(all.balances(), GroupBalance::write);
            case Result.Done _ -> out.choice(Type.DONE);
            case Result.Answer answer -> Wire.write(out.choice(Type.ANSWER).text(answer.peer()), answer.message());
            case Result.Edited edited ->
                writePosition(
                        out.choice(Type.EDITED).records(edited.outcomes(), ResultCodec::writeOutcome),
                        edited.position());
            case Result.Restored restored ->
                out.choice(Type.RESTORED)
                        .number(restored.epoch())
                        .number(restored.lostFromMillis())
                        .number(restored.lostToMillis());
        }
    }

    private static Result read(WireReader in) {
        return switch (in.choice(Type.values())) {
            case REFUSED -> new Result.Refused(in.text());
            case FAILED -> new Result.Failed(new IllegalStateException(in.text()));
            case LATE -> new Result.Late(in.amount());
            case TURNED -> new Result.Turned(in.records(Turn::read), readPosition(in));
            case FENCED -> new Result.Fenced(in.record(EditPosition::read));
            case GROUP_WRITTEN ->
                new Result.GroupWritten(
                        in.choice(WriteOutcome.Kind.values()),
                        in.optional(GroupCommand::readGroup),
                        in.records(Zone::read),
                        readPosition(in));
            case BALANCES -> new Result.Balances(in.records(GroupBalance::read));
            case DONE -> Result.DONE;
            case ANSWER -> new Result.Answer(in.text(), Wire.read(in));
            case EDITED -> new Result.Edited(in.records(ResultCodec::readOutcome), readPosition(in));
            case RESTORED -> new Result.Restored(in.index(), in.amount(), in.amount());
        };
    }

    private static void writePosition(WireWriter out, @Nullable EditPosition position) {
        if (position != null) {
            out.record(position, EditPosition::write);
        }
    }

    private static @Nullable EditPosition readPosition(WireReader in) {
        return in.more() ? in.record(EditPosition::read) : null;
    }

    private static void writeOutcome(WireWriter out, WriteOutcome outcome) {
        out.choice(outcome.kind())
                .number(outcome.version())
                .optional(outcome.campaign(), (item, campaign) -> item.bytes(CampaignCodec.encode(campaign)));
    }

    private static WriteOutcome readOutcome(WireReader in) {
        return new WriteOutcome(
                in.choice(WriteOutcome.Kind.values()),
                in.amount(),
                in.more() ? in.optional(item -> CampaignCodec.decodeCampaign(item.bytes())) : null);
    }
}
