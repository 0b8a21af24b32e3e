package org.tamberlane.admin.http;

import java.io.IOException;
import java.io.InputStream;

/** A request's body, refused once it is known to pass a limit. Closing it leaves the request's own stream open. */
final class LimitedBody extends InputStream {
    private final InputStream in;
    private final int maxMib;
    private long bytesRead;

    LimitedBody(InputStream in, long declaredBytes, int maxMib) {
        this.in = in;
        this.maxMib = maxMib;
        check(declaredBytes);
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        int count = in.read(into, offset, length);
        bytesRead += Math.max(count, 0);
        check(bytesRead);
        return count;
    }

    private void check(long bytes) {
        if (bytes > (long) maxMib << 20) {
            throw new Problem(Problem.Status.TOO_LARGE, "the body is larger than " + maxMib + " MiB");
        }
    }
}
