package org.tamberlane.campaign.codec;

import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Naming;

/** Advertisers and orders as bytes, for the log and snapshots. Decoding throws as {@link CampaignCodec} does. */
public final class GroupCodec {
    private static final int USUAL_BYTES = 128;

    private GroupCodec() {}

    public static byte[] encode(Group group) {
        var out = new ByteSink(USUAL_BYTES);
        out.putByte(group.id().kind().ordinal());
        out.putText(group.id().name());
        out.putText(group.advertiser());
        out.putByte(group.status().ordinal());
        out.putOptional(group.dailyBudget(), (sink, money) -> sink.putLong(money.nanoUsd()));
        out.putOptional(group.totalBudget(), (sink, money) -> sink.putLong(money.nanoUsd()));
        out.putText(group.zoneName());
        out.putOptional(group.startTime(), CampaignCodec::putTime);
        out.putOptional(group.endTime(), CampaignCodec::putTime);
        putNaming(out, group.naming());
        out.putLong(group.version());
        UserRulesCodec.putCaps(out, group.caps());
        return out.toBytes();
    }

    public static Group decode(byte[] bytes) {
        var in = new ByteSource(bytes);
        var group = new Group(
                new GroupId(in.getEnum(GroupId.Kind.values()), in.getText()),
                in.getText(),
                in.getEnum(Campaign.Status.values()),
                in.getOptional(source -> new Money(source.getLong())),
                in.getOptional(source -> new Money(source.getLong())),
                in.getText(),
                in.getOptional(CampaignCodec::getTime),
                in.getOptional(CampaignCodec::getTime),
                getNaming(in),
                in.getLong(),
                UserRulesCodec.getCaps(in));
        CampaignCodec.checkEnd(in, bytes);
        return group;
    }

    public static byte[] encode(Naming naming) {
        var out = new ByteSink(USUAL_BYTES);
        putNaming(out, naming);
        return out.toBytes();
    }

    public static Naming decodeNaming(byte[] bytes) {
        return getNaming(new ByteSource(bytes));
    }

    static void putNaming(ByteSink out, Naming naming) {
        out.putOptional(naming.name(), ByteSink::putText);
        out.putTexts(naming.labels());
    }

    static Naming getNaming(ByteSource in) {
        return new Naming(in.getOptional(ByteSource::getText), in.getTexts());
    }
}
