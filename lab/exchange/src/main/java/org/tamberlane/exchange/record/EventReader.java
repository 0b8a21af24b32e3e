package org.tamberlane.exchange.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what an {@link EventWriter} wrote. A file that was cut short is an error, since it hides bids. */
public final class EventReader implements Closeable {
    private static final Notice.Kind[] KINDS = Notice.Kind.values();

    private final Path path;
    private final InputStream file;
    private final Part part;
    private final byte[] buffer = new byte[1 << 16];
    private int position;
    private int length;
    private long endMicros;

    EventReader(Path path, Part part) throws IOException {
        this.path = path;
        this.file = Files.newInputStream(path);
        this.part = part;
        if (number() != Part.VERSION) {
            file.close();
            throw new IOException(path + " is not in record format " + Part.VERSION);
        }
    }

    /** The next event, or null after the last. */
    public @Nullable Event next() throws IOException {
        int tag = small();
        if (tag == EventWriter.END) {
            return null;
        }
        try {
            Bidder bidder = part.bidders().get(small());
            int status = small();
            endMicros += number();
            long sentMicros = endMicros - number();
            long dueMicros = sentMicros - number();
            return switch (tag) {
                case EventWriter.ANSWER -> answer(bidder, status, dueMicros, sentMicros);
                case EventWriter.NOTICE -> notice(bidder, status, dueMicros, sentMicros);
                default -> throw new IOException(path + " is damaged");
            };
        } catch (IndexOutOfBoundsException | NegativeArraySizeException | ArithmeticException e) {
            throw new IOException(path + " is damaged", e);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private Answer answer(Bidder bidder, int status, long dueMicros, long sentMicros) throws IOException {
        int stream = small();
        long number = number();
        String exchange = part.exchanges().get(small());
        long writtenMicros = sentMicros + number();
        var bids = new Bid[small()];
        for (int i = 0; i < bids.length; i++) {
            bids[i] = new Bid(text(), small(), text(), text(), small(), small(), number(), number() == 1, text());
        }
        return new Answer(
                stream,
                number,
                bidder,
                exchange,
                dueMicros,
                sentMicros,
                writtenMicros,
                endMicros,
                status,
                List.of(bids));
    }

    private Notice notice(Bidder bidder, int status, long dueMicros, long sentMicros) throws IOException {
        return new Notice(
                KINDS[small()],
                text(),
                text(),
                endMicros - number(),
                number(),
                number(),
                small(),
                bidder,
                dueMicros,
                sentMicros,
                endMicros,
                status);
    }

    private String text() throws IOException {
        byte[] bytes = new byte[small()];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = get();
        }
        return new String(bytes, UTF_8);
    }

    private int small() throws IOException {
        return Math.toIntExact(number());
    }

    private long number() throws IOException {
        long zigzag = 0;
        for (int shift = 0; ; shift += 7) {
            byte b = get();
            zigzag |= (b & 0x7fL) << shift;
            if (b >= 0) {
                return (zigzag >>> 1) ^ -(zigzag & 1);
            }
        }
    }

    private byte get() throws IOException {
        if (position == length) {
            position = 0;
            length = file.readNBytes(buffer, 0, buffer.length);
            if (length == 0) {
                throw new EOFException(path + " was cut short: its generator is still running, or was killed");
            }
        }
        return buffer[position++];
    }
}
