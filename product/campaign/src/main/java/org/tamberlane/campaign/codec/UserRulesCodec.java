package org.tamberlane.campaign.codec;

import java.util.List;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.UserRules;

/** {@link UserRules} as bytes. */
final class UserRulesCodec {
    private UserRulesCodec() {}

    static void put(ByteSink out, UserRules rules) {
        out.putTexts(rules.audiences());
        out.putTexts(rules.blockedAudiences());
        putCaps(out, rules.caps());
        out.putByte(rules.unknownUsers().ordinal());
        out.putAdded(AddedField.CAP_GROWTH, rules.growth(), 0L, ByteSink::putLong);
    }

    static UserRules get(ByteSource in) {
        return new UserRules(
                in.getTexts(),
                in.getTexts(),
                getCaps(in),
                in.getEnum(UserRules.Unknown.values()),
                in.getAdded(AddedField.CAP_GROWTH, 0L, ByteSource::getLong));
    }

    static void putCaps(ByteSink out, List<FrequencyCap> caps) {
        out.putList(caps, (sink, cap) -> {
            sink.putInt(cap.impressions());
            sink.putText(cap.per());
            sink.putText(cap.group());
        });
    }

    static List<FrequencyCap> getCaps(ByteSource in) {
        return in.getList(source -> new FrequencyCap(source.getInt(), source.getText(), source.getText()));
    }
}
