package org.tamberlane.consensus.gate;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.ratis.thirdparty.com.google.common.io.ByteArrayDataOutput;
import org.apache.ratis.thirdparty.com.google.common.io.ByteStreams;

/**
 * Which history a disk belongs to. Raft's terms and indexes mean nothing between two histories, so only replicas of one
 * may talk. Each founder draws a random mark when its disk is prepared, and a history is named by its founders' marks.
 * So two restores of one backup differ too.
 *
 * @param seed what the log starts from, in words that are the same on every founder
 * @param founders their marks by name. A prepared disk has only its own.
 * @param epoch names a history that has no founders' marks, by the millisecond in which its state says that it began. Zero
 *     if that is not known.
 * @param upgradeMark the random number that an upgrade gave such a history, or zero
 */
public record Origin(Stage stage, String seed, Map<String, Long> founders, long epoch, long upgradeMark) {
    /** The order is part of the format. */
    public enum Stage {
        /** An empty disk, which joins the history that its peers have. */
        BLANK,
        /** Ready to found a cluster with others of the same seed. */
        PREPARED,
        FOUNDED
    }

    public static final Origin BLANK = new Origin(Stage.BLANK, "", Map.of());

    /** Of every cluster that a build without origins founded. */
    public static final Origin UNNAMED = new Origin(Stage.FOUNDED, "", Map.of());

    /** The epoch of every history whose state is known to have begun before states had one. */
    public static final long BEFORE_EPOCHS = -1;

    private static final int VERSION = 1;

    public Origin {
        founders = Map.copyOf(founders);
    }

    public Origin(Stage stage, String seed, Map<String, Long> founders) {
        this(stage, seed, founders, 0);
    }

    public Origin(Stage stage, String seed, Map<String, Long> founders, long epoch) {
        this(stage, seed, founders, epoch, 0);
    }

    public static Origin prepared(String seed, String name, long mark) {
        return new Origin(Stage.PREPARED, seed, Map.of(name, mark));
    }

    /** Whether both have one history. Founders may each have heard other peers, but any two heard one in common. */
    public boolean isKinOf(Origin other) {
        if (upgradeMark != 0 && other.upgradeMark != 0) {
            return upgradeMark == other.upgradeMark;
        }
        if (isUnmarked() && other.isUnmarked()) {
            return epoch == other.epoch || epoch == 0 || other.epoch == 0;
        }
        return stage == Stage.FOUNDED
                && other.stage == Stage.FOUNDED
                && (equals(other) || (sharesFounderWith(other) && !excludes(other)));
    }

    /** Whether the two can never come to have one history. */
    boolean isForeignTo(Origin other) {
        if (stage == Stage.BLANK || other.stage == Stage.BLANK) {
            return false;
        }
        return (stage == Stage.FOUNDED && other.stage == Stage.FOUNDED) ? !isKinOf(other) : excludes(other);
    }

    Origin withEpoch(long newEpoch) {
        return new Origin(stage, seed, founders, newEpoch, upgradeMark);
    }

    /** It is still kin of the disks that lack the mark, since they may be about to apply the upgrade. */
    Origin withUpgradeMark(long mark) {
        return new Origin(stage, seed, founders, epoch, mark);
    }

    /** Kin only of the disks that have its upgrade's mark, which stands in for the founders'. */
    Origin sealed() {
        return new Origin(
                stage,
                "an earlier release's books, which an upgrade has marked",
                Map.of("", upgradeMark),
                epoch,
                upgradeMark);
    }

    boolean isUnmarked() {
        return stage == Stage.FOUNDED && founders.isEmpty();
    }

    boolean sharesFounderWith(Origin other) {
        return founders.entrySet().stream().anyMatch(other.founders.entrySet()::contains);
    }

    /** Follows a node's name, for the operator. */
    public String describe() {
        if (isUnmarked()) {
            return "belongs to a ledger that an earlier release founded"
                    + (epoch == 0 || epoch == BEFORE_EPOCHS ? "" : " or restored at " + Instant.ofEpochMilli(epoch));
        }
        return switch (stage) {
            case BLANK -> "has an empty disk, and belongs to no ledger yet";
            case PREPARED -> "is prepared to found a ledger from " + seed;
            case FOUNDED -> "belongs to a ledger that was founded from " + seed;
        };
    }

    public byte[] encode() {
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        out.writeByte(VERSION);
        out.writeByte(stage.ordinal());
        out.writeUTF(seed);
        out.writeShort(founders.size());
        new TreeMap<>(founders).forEach((name, mark) -> {
            out.writeUTF(name);
            out.writeLong(mark);
        });
        out.writeLong(epoch);
        out.writeLong(upgradeMark);
        return out.toByteArray();
    }

    /** Passes over what a later version has added at the end. */
    public static Origin decode(byte[] bytes) throws IOException {
        var in = new DataInputStream(new ByteArrayInputStream(bytes));
        int version = in.readUnsignedByte();
        int stage = in.readUnsignedByte();
        if (version != VERSION || stage >= Stage.values().length) {
            throw new IOException("an origin of version " + version + " and stage " + stage + " is unknown");
        }
        String seed = in.readUTF();
        Map<String, Long> founders = new HashMap<>();
        for (int left = in.readUnsignedShort(); left > 0; left--) {
            founders.put(in.readUTF(), in.readLong());
        }
        long epoch = in.available() > 0 ? in.readLong() : 0;
        return new Origin(Stage.values()[stage], seed, founders, epoch, in.available() > 0 ? in.readLong() : 0);
    }

    private boolean excludes(Origin other) {
        return !seed.equals(other.seed)
                || founders.entrySet().stream()
                        .anyMatch(founder -> !founder.getValue()
                                .equals(other.founders.getOrDefault(founder.getKey(), founder.getValue())));
    }
}
