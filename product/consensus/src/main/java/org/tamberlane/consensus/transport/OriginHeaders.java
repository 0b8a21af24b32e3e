package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ClientInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.tamberlane.consensus.gate.Lineage;
import org.tamberlane.consensus.gate.Origin;

/**
 * Puts a replica's {@link Origin} on each call and each answer, and lets neither through unless both ends are kin.
 *
 * @param onFailure told when the {@link Lineage} says that this node must stop
 */
public record OriginHeaders(Lineage lineage, Consumer<Throwable> onFailure) implements ServerInterceptor {
    public static final Metadata.Key<byte[]> KEY =
            Metadata.Key.of("tamberlane-origin-bin", Metadata.BINARY_BYTE_MARSHALLER);

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        if (!isKin(originIn(headers))) {
            call.close(refusal("it", lineage.own()), withOwn(new Metadata()));
            return new ServerCall.Listener<>() {};
        }
        return next.startCall(
                new SimpleForwardingServerCall<>(call) {
                    @Override
                    public void sendHeaders(Metadata answer) {
                        super.sendHeaders(withOwn(answer));
                    }
                },
                headers);
    }

    /** For the calls to one peer, whose answers are how this replica learns its origin. */
    ClientInterceptor towards(String peer) {
        return new ClientInterceptor() {
            @Override
            public <Q, A> ClientCall<Q, A> interceptCall(
                    MethodDescriptor<Q, A> method, CallOptions options, Channel next) {
                return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
                    @Override
                    public void start(Listener<A> listener, Metadata headers) {
                        super.start(new Answers<>(OriginHeaders.this, peer, listener), withOwn(headers));
                    }
                };
            }
        };
    }

    private Metadata withOwn(Metadata headers) {
        headers.put(KEY, lineage.own().encode());
        return headers;
    }

    private boolean isKin(Optional<Origin> origin) {
        return origin.filter(lineage.own()::isKinOf).isPresent();
    }

    private void hear(String peer, Optional<Origin> origin) {
        try {
            if (origin.isPresent()) {
                lineage.hear(peer, origin.get(), System.nanoTime());
            }
        } catch (IOException e) {
            onFailure.accept(e);
        }
    }

    private static Status refusal(String who, Origin origin) {
        return Status.FAILED_PRECONDITION.withDescription(
                "the two nodes are not known to have one history: " + who + " " + origin.describe());
    }

    /** Empty if it is missing or can't be read. */
    private static Optional<Origin> originIn(Metadata headers) {
        byte[] bytes = headers.get(KEY);
        try {
            return bytes == null ? Optional.empty() : Optional.of(Origin.decode(bytes));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Learns a peer's origin from its answers, and drops those of one that is not kin. */
    private static final class Answers<A> extends SimpleForwardingClientCallListener<A> {
        private final OriginHeaders origins;
        private final String peer;
        private boolean refused;

        Answers(OriginHeaders origins, String peer, ClientCall.Listener<A> listener) {
            super(listener);
            this.origins = origins;
            this.peer = peer;
        }

        @Override
        public void onHeaders(Metadata headers) {
            Optional<Origin> origin = originIn(headers);
            origins.hear(peer, origin);
            refused = !origins.isKin(origin);
            super.onHeaders(headers);
        }

        @Override
        public void onMessage(A message) {
            if (!refused) {
                super.onMessage(message);
            }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            if (trailers.containsKey(KEY)) {
                origins.hear(peer, originIn(trailers));
            }
            super.onClose(refused ? refusal("this one", origins.lineage.own()) : status, trailers);
        }
    }
}
