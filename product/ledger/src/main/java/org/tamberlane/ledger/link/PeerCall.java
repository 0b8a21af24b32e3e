package org.tamberlane.ledger.link;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.tamberlane.consensus.gate.Origin;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.node.link.Link;

/**
 * A request from one ledger node to another, or its answer. Its first byte, zero, tells it from a broker's message.
 *
 * @param origin the sender's. Only kin carry out a request or believe its result.
 */
public record PeerCall(long id, Kind kind, int shard, byte[] body, Origin origin) {
    private static final int MARK = 0;
    private static final int VERSION = 1;
    private static final Kind[] KINDS = Kind.values();

    /** The order is part of the format. */
    public enum Kind {
        /** Answers with the result. */
        DONE,
        /** Answers with the reason. */
        FAILED,
        /** To the leader: commit a command. */
        SUBMIT,
        /** To the leader: change the voters. */
        SET_MEMBERS,
        /** To any replica: send win log blocks from an offset. */
        FETCH_WINS,
        /** To the leader: hand the shard to the named replica. */
        HAND_OVER,
        /** To every follower, and never answered: the sender has stopped hearing the leader. */
        SUSPICION,
        /** To any replica: send history blocks from an offset. */
        FETCH_HISTORY,
        /** To a follower, from one that has lost the leader: submit this command for me. */
        PASS_ON,
        /** To any replica: name the newest format of each node that it hears, and its own. */
        FORMATS,
        /** To a leader that knows format 10: let edits wait for a backup, or go on. */
        PAUSE_EDITS
    }

    static boolean isOne(byte[] frame) {
        return frame[0] == MARK;
    }

    static PeerCall decode(byte[] frame) {
        WireReader in = new WireReader(frame, 1, frame.length).expectVersion("ledger call", VERSION);
        try {
            return new PeerCall(
                    in.number(),
                    in.choice(KINDS),
                    in.index(),
                    in.bytes(),
                    in.more() ? Origin.decode(in.bytes()) : Origin.UNNAMED);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void requireKinOf(Origin own) throws IOException {
        if (!own.isKinOf(origin)) {
            throw new IOException("the two nodes are not known to have one history");
        }
    }

    /** A small one, such as a cut or a suspicion, is control. */
    boolean sendOn(Link link) {
        byte[] frame = encode();
        if (kind == Kind.FETCH_WINS || kind == Kind.FETCH_HISTORY) {
            return link.send(frame, Lane.LARGE_CONTROL, null);
        }
        return link.send(frame, Lane.CONTROL.orIfLarge(Lane.OTHER, frame.length), null);
    }

    byte[] encode() {
        WireWriter out = new WireWriter().number(MARK).number(VERSION);
        return out.number(id)
                .choice(kind)
                .number(shard)
                .bytes(body)
                .bytes(origin.encode())
                .toBytes();
    }
}
