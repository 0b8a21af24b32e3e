package org.tamberlane.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.consensus.storage.OriginFile;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.ledger.folder.DataDir;
import org.tamberlane.ledger.link.PeerCall;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.link.Link;
import org.tamberlane.node.link.LinkListener;
import org.tamberlane.node.link.Links;
import org.tamberlane.node.tls.NodeCertificate;

/** What each certificate can do to the books through a ledger node's link port. A bidder's gets no link at all. */
@Tag("cluster")
class RolesTest {
    private static final Command STOP = new EditCommand.Switch(EditCommand.Switch.Scope.EVERYTHING, "", true);

    @Test
    void onlyALedgerNodeSubmitsCommandsAndOnlySoundOnesReachTheLog(@TempDir Path folder) throws Exception {
        try (TestFleet fleet = new TestFleet(folder, "a")) {
            fleet.onDisk("a", "init");
            fleet.start("a");
            fleet.awaitReady("a");

            for (int shard = 0; shard < TestFleet.SHARDS; shard++) {
                assertThat(submit(fleet, Role.BROKER, shard, STOP)).isEqualTo("closed");
            }
            assertThat(isBidding(fleet)).isTrue();
            assertThat(submit(fleet, Role.LEDGER, 0, editWithoutZoneRules())).contains("comes without its rules");
            for (int shard = 0; shard < TestFleet.SHARDS; shard++) {
                submit(fleet, Role.LEDGER, shard, STOP);
            }
            assertThat(isBidding(fleet)).isFalse();

            fleet.stop("a");
            fleet.start("a");
            fleet.awaitReady("a");
        }
    }

    private static Command editWithoutZoneRules() {
        Money dollar = Money.parse("1");
        var offer = new Offer("sale", dollar, ZoneId.of("Asia/Tokyo"), null, null, Targeting.EVERYTHING, List.of());
        var campaign = new Campaign(offer, "acme", Campaign.Status.ACTIVE, dollar, null, Campaign.Pacing.ASAP, 0);
        return new EditCommand.Edit(
                "admin", List.of(new CampaignWrite(campaign, CampaignWrite.ANY_VERSION)), List.of());
    }

    private static boolean isBidding(TestFleet fleet) throws Exception {
        return fleet.json("a", "GET", "/v1/bidding", "")
                .getFirst()
                .path("enabled")
                .asBoolean();
    }

    /** Returns the answer's bytes as text, or "closed". */
    private static String submit(TestFleet fleet, Role role, int shard, Command command) throws Exception {
        WireWriter call = new WireWriter().number(0).number(1).number(1).choice(PeerCall.Kind.SUBMIT);
        var origin = new OriginFile(new DataDir(fleet.config().ledger("a").dataDir()).log());
        byte[] frame = call.number(shard)
                .bytes(CommandCodec.encode(List.of(command)))
                .bytes(origin.read().encode())
                .toBytes();
        var outcome = new CompletableFuture<String>();
        try (Links links = new Links(new NodeCertificate(fleet.config().tls(), role, List.of()))) {
            links.dial(fleet.config().ledger("a").linkAddress(), new LinkListener() {
                @Override
                public void opened(Link link) {
                    link.send(frame);
                }

                @Override
                public void received(Link link, byte[] answer) {
                    if (answer[0] == frame[0]) {
                        outcome.complete(new String(answer, ISO_8859_1));
                    }
                }

                @Override
                public void closed(Link link) {
                    outcome.complete("closed");
                }
            });
            return outcome.get(60, SECONDS);
        }
    }
}
