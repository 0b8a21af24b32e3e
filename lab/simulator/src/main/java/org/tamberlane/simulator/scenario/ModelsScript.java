package org.tamberlane.simulator.scenario;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Upload;
import org.tamberlane.campaign.Factor;
import org.tamberlane.campaign.model.ModelFile;
import org.tamberlane.escrow.message.ModelPiece;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Network;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.ShardLog;

/**
 * A model is replaced again and again, while messages are lost and nodes restart. No bidder may ever have a mixture of two versions,
 * and all must end with the last.
 */
final class ModelsScript extends Script {
    private static final String NAME = "model";

    private final List<byte[]> versions = new ArrayList<>();
    private final Set<List<ModelPiece>> checked = Collections.newSetFromMap(new IdentityHashMap<>());

    ModelsScript(Setup setup) {
        super(
                setup,
                new Layout(
                        Geography.random(
                                4,
                                2,
                                setup.biddersOr(setup.dice().count(4, 12)),
                                setup.dice().seed()),
                        1,
                        20,
                        20,
                        NOON_MILLIS,
                        BooksSettings.DEFAULT));
    }

    @Override
    void play() {
        operator.put(campaign("any", "1", "1000"));
        awaitBids(List.of("any"), 30_000);
        scheduler.every(0, 20, () -> world.bidders().forEach(this::requireWhole));
        world.network().setWeather(new Network.Weather(0.02, 0.05, 0.3, 200));
        for (int round = 0; round < 5; round++) {
            put();
            scheduler.runFor(dice.between(50, 3_000));
            Node node = dice.pick(world.nodes());
            node.crash();
            scheduler.after(dice.between(0, 2_000), node::start);
            tally.add(Figure.FAULTS, 1);
        }
        world.network().setWeather(Network.Weather.CALM);
        scheduler.runFor(10_000);
        put();
        scheduler.runFor(2_000);
        // The last version must then come from a snapshot.
        ShardLog shard = world.shards().getFirst();
        shard.store().capture();
        shard.leader().orElseThrow().crash();
        world.brokers().forEach(Node::crash);
        dice.pick(world.bidders()).crash();
        awaitBids(List.of("any"), 30_000);
        scheduler.runFor(15_000);
        for (BidderNode bidder : world.bidders()) {
            if (!Arrays.equals(joined(bidder.model(NAME)), versions.getLast())) {
                throw new Violation("%s lacks the model's last version", bidder);
            }
        }
    }

    /** The books read only its header, so the rest is noise. */
    private void put() {
        byte[] bytes = new byte[dice.count(100, 5 * ModelPiece.MOST_BYTES)];
        new SplittableRandom(dice.seed()).nextBytes(bytes);
        try {
            byte[] empty = ModelFile.read(
                    new ByteArrayInputStream("deal,factor".getBytes(StandardCharsets.UTF_8)), Factor.ONE);
            System.arraycopy(empty, 0, bytes, 0, empty.length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        versions.add(bytes);
        ShardLog shard = world.shards().getFirst();
        if (shard.leader().isPresent()) {
            shard.submit(new EditCommand.Piece(versions.size(), 0, bytes));
            shard.submit(new EditCommand.PutModel(
                    NAME, new Upload(versions.size(), bytes.length), CampaignWrite.ANY_VERSION, 0, null));
        }
    }

    private void requireWhole(BidderNode bidder) {
        List<ModelPiece> pieces = bidder.model(NAME);
        if (!pieces.isEmpty() && checked.add(pieces)) {
            byte[] bytes = joined(pieces);
            if (versions.stream().noneMatch(version -> Arrays.equals(version, bytes))) {
                throw new Violation("%s has a model that nobody wrote", bidder);
            }
        }
    }

    private static byte[] joined(List<ModelPiece> pieces) {
        var bytes = new ByteArrayOutputStream();
        pieces.forEach(piece -> bytes.writeBytes(piece.bytes()));
        return bytes.toByteArray();
    }
}
