package org.tamberlane.microbench;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import org.tamberlane.auction.codec.OpenRtbDecoder;
import org.tamberlane.auction.request.BidRequest;

/** Reading a request, in each of its shapes, with the bidder's own compiler options. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(
        value = 1,
        jvmArgs = {"--add-modules=jdk.incubator.vector", "-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000"})
public class ReadingBenchmark {
    private static final long SEED = 7;
    private static final int REQUESTS = 1 << 12;

    @Param
    public Shape shape = Shape.USUAL;

    private final OpenRtbDecoder decoder = new OpenRtbDecoder();
    private final BidRequest request = new BidRequest();
    private byte[][] bodies = {};
    private int turn;

    @Setup
    public void draw() throws IOException {
        bodies = shape.bodies(SEED, REQUESTS);
    }

    @Benchmark
    public int read() {
        byte[] body = bodies[turn++ & (REQUESTS - 1)];
        decoder.decode(body, 0, body.length, request);
        return request.tmaxMillis;
    }
}
