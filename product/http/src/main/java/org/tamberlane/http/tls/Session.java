package org.tamberlane.http.tls;

import io.netty.buffer.ByteBuf;
import javax.net.ssl.SSLEngine;

/**
 * What a handshake leaves. Its taker must release the engine.
 *
 * @param unread the ciphertext that was read after the handshake's last record, on the heap
 * @param earliestArrivalNanos of that, and of anything still in the socket
 */
public record Session(SSLEngine engine, ByteBuf unread, long earliestArrivalNanos) {}
