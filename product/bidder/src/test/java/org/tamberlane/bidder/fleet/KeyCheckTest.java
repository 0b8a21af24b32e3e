package org.tamberlane.bidder.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.bidder.settings.KeyRecord;
import org.tamberlane.command.UserError;
import org.tamberlane.escrow.token.KeyFrame;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.Secret;
import org.tamberlane.node.config.SigningKey;
import org.tamberlane.node.link.Link;

class KeyCheckTest {
    private static final KeyFrame NOBODY = new KeyFrame(List.of(), true);

    @TempDir
    Path dataDir;

    private final List<UserError> refusals = new ArrayList<>();
    private final Line broker = new Line();
    private int brokers = 1;
    private long nowNanos;

    @Test
    void aWrongValueRunsWhileTheOnlyBrokerThatKnowsBetterIsSilent() {
        expectToFail(
                () -> assertThat(startPastASilentBroker("marlin").hasPassed()).isFalse());
    }

    @Test
    void aSilentBrokerIsStillHeededAfterARestart() {
        startPastASilentBroker("marlin");

        KeyCheck again = start("marlin", Format.NEWEST);
        assertThat(again.hasPassed()).isTrue();
        again.heard("east", frame("swordfish", true));

        assertThat(refusals).hasSize(1);
        assertThat(again.hasPassed()).isFalse();
        start("swordfish", Format.NEWEST);
        assertThat(broker.sent.getLast()).isEqualTo(frame("swordfish", false));
    }

    @Test
    void aValueIsProvenOnceTheSilentBrokerHasAnswered() {
        startPastASilentBroker("swordfish").heard("east", NOBODY);

        start("swordfish", Format.NEWEST).heard("east", frame("marlin", true));

        assertThat(refusals).isEmpty();
    }

    @Test
    void aFreshBidderWithAnotherValueIsRefusedAndStartsOnceItIsPutRight() {
        KeyCheck wrong = start("marlin", Format.NEWEST);
        assertThat(broker.sent).containsExactly(frame("marlin", false));
        wrong.heard("east", frame("swordfish", true));
        assertThat(wrong.hasPassed()).isFalse();
        assertThat(refusals).hasSize(1);

        KeyCheck right = start("swordfish", Format.NEWEST);
        assertThat(right.hasPassed()).isFalse();
        right.heard("east", frame("swordfish", true));
        assertThat(right.hasPassed()).isTrue();
        assertThat(broker.sent.getLast()).isEqualTo(frame("swordfish", true));
    }

    @Test
    void aBidderThatHasRunWithAValueIsNotStoppedByAnother() {
        start("swordfish", Format.NEWEST).heard("east", NOBODY);

        KeyCheck again = start("swordfish", Format.NEWEST);
        again.heard("east", frame("marlin", true));

        assertThat(again.hasPassed()).isTrue();
        assertThat(refusals).isEmpty();
    }

    @Test
    void brokersThatMayBeOlderAreToldNothingUntilTheUpgrade() {
        KeyCheck check = start("swordfish", Format.SHARED_FINGERPRINTS - 1);
        assertThat(check.hasPassed()).isTrue();
        assertThat(broker.sent).isEmpty();

        check.permitted(broker, Format.SHARED_FINGERPRINTS);
        assertThat(broker.sent).containsExactly(frame("swordfish", true));
    }

    @Test
    void aNewBrokerThatKnowsNobodyDoesNotSettleIt() {
        brokers = 2;
        KeyCheck wrong = start("marlin", Format.NEWEST);
        var far = new Line();
        wrong.opened(far);
        assertThat(far.sent).containsExactly(frame("marlin", false));
        wrong.heard("west", NOBODY);
        assertThat(wrong.hasPassed()).isFalse();
        wrong.heard("east", frame("swordfish", true));
        assertThat(refusals).hasSize(1);

        KeyCheck right = start("swordfish", Format.NEWEST);
        right.heard("west", NOBODY);
        right.heard("east", frame("swordfish", true));
        assertThat(right.hasPassed()).isTrue();
    }

    @Test
    void aSilentBrokerHoldsUpNoStartButIsHeededWhenItAnswers() {
        KeyCheck wrong = startPastASilentBroker("marlin");
        assertThat(wrong.hasPassed()).isTrue();
        wrong.heard("west", frame("pike", true));
        assertThat(refusals).isEmpty();

        wrong.heard("east", frame("swordfish", true));

        assertThat(refusals).hasSize(1);
        assertThat(wrong.hasPassed()).isFalse();
        assertThat(broker.sent.getLast()).isEqualTo(NOBODY);
        start("swordfish", Format.NEWEST);
        assertThat(broker.sent.getLast()).isEqualTo(frame("swordfish", false));
    }

    private KeyCheck startPastASilentBroker(String value) {
        brokers = 2;
        KeyCheck check = start(value, Format.NEWEST);
        check.heard("west", NOBODY);
        nowNanos += KeyCheck.PATIENCE.toNanos();
        check.permitted(broker, Format.NEWEST);
        return check;
    }

    private KeyCheck start(String value, int format) {
        var check = new KeyCheck(
                new KeyRecord(dataDir, Runnable::run),
                List.of(new SigningKey(1, Secret.of(value))),
                brokers,
                () -> nowNanos,
                refusals::add);
        check.opened(broker);
        check.permitted(broker, format);
        return check;
    }

    private static KeyFrame frame(String value, boolean vouches) {
        return new KeyFrame(List.of(new KeyFrame.Key(1, new SigningKey(1, Secret.of(value)).fingerprint())), vouches);
    }

    private static final class Line implements Link {
        final List<KeyFrame> sent = new ArrayList<>();

        @Override
        public boolean send(byte[] frame) {
            return sent.add(KeyFrame.decode(frame));
        }

        @Override
        public void close() {}

        @Override
        public Role role() {
            return Role.BROKER;
        }

        @Override
        public String peer() {
            return "peer";
        }
    }
}
