package org.tamberlane.http.framing;

/** Bounds the memory that the unfinished requests of one thread's connections hold between them. */
public final class BufferBudget {
    private final long allBytes;
    private long freeBytes;

    public BufferBudget(long bytes) {
        allBytes = freeBytes = bytes;
    }

    public boolean isHalfUsed() {
        return freeBytes < allBytes / 2;
    }

    byte[] allocate(int bytes) throws RefusedException {
        if (bytes > freeBytes) {
            throw new RefusedException(Refusal.OUT_OF_BUFFERS);
        }
        freeBytes -= bytes;
        return new byte[bytes];
    }

    void release(byte[] buffer) {
        freeBytes += buffer.length;
    }
}
