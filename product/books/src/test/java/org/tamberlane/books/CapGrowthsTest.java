package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.state.CapGrowths;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.PartialCaps;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.campaign.UserRules;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;

class CapGrowthsTest {
    private static final long OWN_KEY = FrequencyCap.key("", Story.ID);

    private Story story = new Story(100);

    @Test
    void onlyACapThatOutgrowsWinsWhichNameUsersIsFedAgain() {
        winFor(0);
        cap("1h");
        cap("2d");
        winFor(7);
        cap("1h");
        cap("24h");
        assertThat(growths().count()).isZero();
        assertThat(publishedMark()).isZero();

        cap("25h");
        assertThat(growths().after(0)).map(CapGrowths.Growth::key).contains(OWN_KEY);
    }

    @Test
    void theLatestGrowthOutlastsARestartAndReachesBidders() {
        cap("24h");
        winFor(7);
        story.restart();
        cap("2d");
        long first = growths().count();
        cap("3d");
        List<CapGrowths.Growth> latest = growths().after(0);
        story.restart();

        assertThat(growths().after(0)).isEqualTo(latest).isEqualTo(growths().after(first));
        assertThat(new PartialCaps(List.of(first), List.of()).knowsOf(publishedMark()))
                .isFalse();
        assertThat(new PartialCaps(List.of(growths().count()), List.of()).knowsOf(publishedMark()))
                .isTrue();
    }

    @Test
    void winsFromBeforeTheUpgradeCountForAGrowthAfterIt() {
        story = new Story(100, Format.CAP_GROWTHS - 1);
        cap("24h");
        winFor(7);
        cap("2d");
        assertThat(growths().count()).isZero();

        story.upgrade();
        cap("3d");
        assertThat(growths().after(0)).map(CapGrowths.Growth::key).contains(OWN_KEY);
    }

    private void cap(String per) {
        Campaign plain = Story.campaign(100);
        UserRules rules = UserRules.NONE.withCaps(List.of(new FrequencyCap(1, per, "")), UserRules.Unknown.SKIP);
        story.put(plain.withOffer(plain.offer().withDetails(Targeting.EVERYTHING.withUsers(rules), List.of())));
    }

    private void winFor(long user) {
        var win = new NoticeFields()
                .set(new Notice(Notice.Kind.WIN, story.holder().want(1).bid(), 1, 0));
        win.set(BidField.USER, user);
        story.notify(win.notice());
    }

    private CapGrowths growths() {
        return story.books.state().capGrowths();
    }

    private long publishedMark() {
        return CampaignCodec.decodeUserRules(story.book().published().offer()).growth();
    }
}
