package org.tamberlane.ledger.shard;

import java.util.List;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.ResultCodec;
import org.tamberlane.escrow.message.FeedPosition;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** What the leader says of a command: its result, and where the books stood once they had applied it. With it comes the credit for bulk edits. */
record Committed(Result result, FeedPosition position, int bulkCredit) {
    static Committed decode(byte[] bytes) {
        var in = new WireReader(bytes);
        return new Committed(
                ResultCodec.decode(in.bytes()).getFirst(),
                in.record(FeedPosition::read),
                in.more() ? in.index() : BulkWindow.LEAST_BYTES);
    }

    byte[] encode() {
        return new WireWriter()
                .bytes(ResultCodec.encode(List.of(result)))
                .record(position, FeedPosition::write)
                .number(bulkCredit)
                .toBytes();
    }
}
