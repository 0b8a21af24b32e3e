package org.tamberlane.books.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Upload;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The pieces of large campaigns and of models, whose writes have yet to come. */
final class Uploads {
    /** Far longer than a node waits for one commit. */
    private static final long IDLE_MILLIS = 60_000;

    /** Past this the idlest is dropped, and its writer starts again. */
    private static final long MOST_BYTES = 128 << 20;

    private final Timeline timeline;

    /** The idlest first. */
    private final SequencedMap<Long, Pieces> byId = new LinkedHashMap<>();

    private static final class Pieces extends Page {
        final NavigableMap<Integer, EditCommand.Piece> byOffset = new TreeMap<>();
        long addedMillis;
        long bytes;

        void add(EditCommand.Piece piece) {
            if (byOffset.putIfAbsent(piece.offset(), piece) == null) {
                bytes += piece.bytes().length;
            }
        }

        @Override
        protected void write(WireWriter out) {
            out.number(addedMillis).records(byOffset.values(), (item, piece) -> piece.write(item));
        }
    }

    Uploads(Timeline timeline) {
        this.timeline = timeline;
    }

    void add(EditCommand.Piece piece) {
        Pieces pieces = Objects.requireNonNullElseGet(byId.get(piece.upload()), Pieces::new);
        pieces.beforeChange();
        pieces.add(piece);
        pieces.addedMillis = timeline.ledgerMillis();
        byId.putLast(piece.upload(), pieces);
        while (byId.values().stream().mapToLong(each -> each.bytes).sum() > MOST_BYTES) {
            byId.pollFirstEntry();
        }
    }

    /** The write with its whole campaign, or null if that is not all here. Either way its pieces are dropped. */
    @Nullable
    CampaignWrite complete(CampaignWrite write) {
        Upload upload = write.upload();
        if (upload == null) {
            return write;
        }
        byte[] whole = take(upload);
        if (whole == null) {
            return null;
        }
        try {
            PackedCampaign campaign = CampaignCodec.decodeCampaign(whole);
            // Only the outline has passed the command's check.
            return campaign.outline().equals(write.campaign().outline())
                    ? new CampaignWrite(campaign, write.basedOnVersion(), write.merge(), write.guard(), null)
                    : null;
        } catch (IllegalArgumentException | DateTimeException _) {
            return null;
        }
    }

    /** All of its bytes, or null if they are not all here. Either way its pieces are dropped. */
    byte @Nullable [] take(Upload upload) {
        Pieces pieces = byId.remove(upload.id());
        if (pieces == null || pieces.bytes != upload.bytes()) {
            return null;
        }
        ByteBuffer whole = ByteBuffer.allocate(upload.bytes());
        pieces.byOffset.values().forEach(piece -> whole.put(piece.bytes()));
        return whole.array();
    }

    void forgetIdle() {
        while (!byId.isEmpty() && timeline.ledgerMillis() - byId.firstEntry().getValue().addedMillis > IDLE_MILLIS) {
            byId.pollFirstEntry();
        }
    }

    int addPagesTo(List<Page> pages) {
        pages.addAll(byId.values());
        return byId.size();
    }

    void read(SnapshotReader snapshot, int pageCount, boolean keepPages) throws IOException {
        for (int left = pageCount; left > 0; left--) {
            WireReader in = snapshot.next();
            var pieces = new Pieces();
            pieces.addedMillis = in.amount();
            for (EditCommand.Piece piece : in.records(EditCommand.Piece::read)) {
                pieces.add(piece);
                if (keepPages) {
                    byId.put(piece.upload(), pieces);
                }
            }
        }
    }
}
