package org.tamberlane.escrow.message;

import java.util.List;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Campaigns' definitions and their models, which travel apart from their listings. */
public sealed interface DefinitionMessage extends Message {
    /**
     * Up: asks for a page of the definitions that follow a sequence.
     *
     * @param packed the answer may be {@link PackedDefinitions}
     */
    record FetchDefinitions(int shard, long after, boolean packed) implements DefinitionMessage {
        @Override
        public MessageType type() {
            return MessageType.FETCH_DEFINITIONS;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(after).flag(packed);
        }

        static FetchDefinitions read(WireReader in, int shard) {
            return new FetchDefinitions(shard, in.amount(), in.more() && in.flag());
        }
    }

    /** Down, to a bidder: a page of {@link Definitions} that is so many bytes long when it is inflated. */
    @SuppressWarnings("ArrayRecordComponent")
    record PackedDefinitions(int shard, long after, int length, byte[] bytes) implements DefinitionMessage {
        @Override
        public MessageType type() {
            return MessageType.PACKED_DEFINITIONS;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(after).number(length).bytes(bytes);
        }

        static PackedDefinitions read(WireReader in, int shard) {
            return new PackedDefinitions(shard, in.amount(), in.index(), in.bytes());
        }
    }

    /** Down: one page, oldest first. */
    record Definitions(int shard, long after, List<Definition> definitions) implements DefinitionMessage {
        /** A page holds about this much, or one larger definition. */
        public static final int PAGE_BYTES = 1 << 20;

        public static Definitions page(FetchDefinitions fetch, Feed<Definition> feed) {
            return new Definitions(
                    fetch.shard(), fetch.after(), feed.page(fetch.after(), PAGE_BYTES, item -> item.offer().length));
        }

        @Override
        public MessageType type() {
            return MessageType.DEFINITIONS;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(after).records(definitions, Definition::write);
        }

        static Definitions read(WireReader in, int shard) {
            return new Definitions(shard, in.amount(), in.records(Definition::read));
        }
    }

    /** Up: asks for the piece of a model that follows a sequence. */
    record FetchPiece(int shard, long after) implements DefinitionMessage {
        @Override
        public MessageType type() {
            return MessageType.FETCH_PIECE;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(after);
        }

        static FetchPiece read(WireReader in, int shard) {
            return new FetchPiece(shard, in.amount());
        }
    }

    /** Down: that piece and any small ones after it, or none if the sender does not have it yet. */
    record NextPiece(int shard, long after, List<ModelPiece> pieces) implements DefinitionMessage {
        @Override
        public MessageType type() {
            return MessageType.NEXT_PIECE;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(after).records(pieces, ModelPiece::write);
        }

        static NextPiece read(WireReader in, int shard) {
            return new NextPiece(shard, in.amount(), in.records(ModelPiece::read));
        }
    }
}
