package org.tamberlane.escrow.token;

import static java.lang.invoke.MethodType.methodType;
import static java.nio.ByteOrder.BIG_ENDIAN;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** The JDK's SHA-256, for messages that all follow one block, which is the <em>prefix</em>. It makes no garbage. For one thread. */
abstract sealed class Sha256 {
    static final int BYTES = 32;
    static final int BLOCK_BYTES = 64;

    /** Of the prefix and the first {@code length} bytes. */
    abstract void digest(byte[] message, int length, byte[] target, int at);

    /** The launcher opens the JDK's package for the quicker way. */
    static Sha256 after(byte[] prefix) {
        try {
            return new Resumed(prefix);
        } catch (LinkageError _) {
            return new Restarted(prefix);
        }
    }

    /** With no prefix. */
    static byte[] of(byte[] message) {
        return newDigest().digest(message);
    }

    private static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    /** Hashes the prefix again for each message, since the public interface can't restore a state without garbage. */
    static final class Restarted extends Sha256 {
        private final MessageDigest sha256 = newDigest();
        private final byte[] prefix;

        Restarted(byte[] prefix) {
            this.prefix = prefix;
        }

        @Override
        void digest(byte[] message, int length, byte[] target, int at) {
            sha256.update(prefix);
            sha256.update(message, 0, length);
            try {
                sha256.digest(target, at, BYTES);
            } catch (DigestException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    /** Keeps the state after the prefix, and gives the JDK's compression function one block at a time. See journal/signing.md. */
    static final class Resumed extends Sha256 {
        private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, BIG_ENDIAN);
        private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, BIG_ENDIAN);
        private static final byte[] PADDING = Arrays.copyOf(new byte[] {(byte) 0x80}, 2 * BLOCK_BYTES);

        private static final MethodHandle CREATE;
        private static final MethodHandle STATE;
        private static final MethodHandle COMPRESS;

        static {
            try {
                Class<?> family = Class.forName("sun.security.provider.SHA2");
                Class<?> member = Class.forName("sun.security.provider.SHA2$SHA256");
                MethodHandles.Lookup inside = MethodHandles.privateLookupIn(family, MethodHandles.lookup());
                CREATE = inside.findConstructor(member, methodType(void.class)).asType(methodType(Object.class));
                STATE = inside.findGetter(family, "state", int[].class).asType(methodType(int[].class, Object.class));
                COMPRESS = inside.findVirtual(family, "implCompress", methodType(void.class, byte[].class, int.class))
                        .asType(methodType(void.class, Object.class, byte[].class, int.class));
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("this JDK's SHA-256 is closed, or has another shape", e);
            }
        }

        private final Object engine;
        private final int[] state;
        private final int[] afterPrefix;

        /** The end of the message and its padding. */
        private final byte[] tail = new byte[2 * BLOCK_BYTES];

        Resumed(byte[] prefix) {
            try {
                engine = (Object) CREATE.invokeExact();
                state = (int[]) STATE.invokeExact(engine);
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
            compress(prefix, BLOCK_BYTES);
            afterPrefix = state.clone();
        }

        @Override
        void digest(byte[] message, int length, byte[] target, int at) {
            int whole = length & -BLOCK_BYTES;
            int rest = length - whole;
            int end = (rest + Long.BYTES + BLOCK_BYTES) & -BLOCK_BYTES;
            System.arraycopy(message, whole, tail, 0, rest);
            System.arraycopy(PADDING, 0, tail, rest, end - rest);
            LONGS.set(tail, end - Long.BYTES, (long) Byte.SIZE * (BLOCK_BYTES + length));

            System.arraycopy(afterPrefix, 0, state, 0, BYTES / Integer.BYTES);
            compress(message, whole);
            compress(tail, end);
            for (int i = 0; i < BYTES / Integer.BYTES; i++) {
                INTS.set(target, at + i * Integer.BYTES, state[i]);
            }
        }

        private void compress(byte[] blocks, int length) {
            try {
                for (int at = 0; at < length; at += BLOCK_BYTES) {
                    COMPRESS.invokeExact(engine, blocks, at);
                }
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
