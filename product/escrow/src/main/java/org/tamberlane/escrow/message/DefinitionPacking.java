package org.tamberlane.escrow.message;

import java.io.ByteArrayOutputStream;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.tamberlane.escrow.message.DefinitionMessage.Definitions;
import org.tamberlane.escrow.message.DefinitionMessage.PackedDefinitions;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A page of definitions as its records, deflated. Campaigns repeat much of each other's markup and lists. */
public final class DefinitionPacking {
    /** No link carries a larger page unpacked. */
    private static final int MOST_BYTES = 64 << 20;

    private DefinitionPacking() {}

    public static PackedDefinitions pack(Definitions page) {
        byte[] records =
                new WireWriter().records(page.definitions(), Definition::write).toBytes();
        var packed = new ByteArrayOutputStream();
        try (var deflater = new Deflater(Deflater.BEST_SPEED)) {
            deflater.setInput(records);
            deflater.finish();
            for (byte[] part = new byte[Math.min(records.length, 1 << 16)]; !deflater.finished(); ) {
                packed.write(part, 0, deflater.deflate(part));
            }
        }
        return new PackedDefinitions(page.shard(), page.after(), records.length, packed.toByteArray());
    }

    /** @throws MalformedException unless it is what {@link #pack} made */
    public static Definitions unpack(PackedDefinitions page) {
        byte[] records = new byte[(int) WireReader.upTo(MOST_BYTES, page.length())];
        try (var inflater = new Inflater()) {
            inflater.setInput(page.bytes());
            if (inflater.inflate(records) != records.length || !inflater.finished()) {
                throw new MalformedException("a page of definitions is not as long as it says");
            }
        } catch (DataFormatException e) {
            throw new MalformedException("a page of definitions is damaged: " + e.getMessage());
        }
        return new Definitions(page.shard(), page.after(), new WireReader(records).records(Definition::read));
    }
}
