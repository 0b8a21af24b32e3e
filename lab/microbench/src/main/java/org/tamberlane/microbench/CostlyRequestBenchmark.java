package org.tamberlane.microbench;

import static java.nio.charset.StandardCharsets.UTF_8;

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

/** Reads and answers each {@link CostlyRequest}, over the default workload's campaigns. */
@State(Scope.Thread)
@BenchmarkMode(Mode.SampleTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 2, time = 1)
@Fork(value = 1, jvmArgs = "-Xmx4g")
public class CostlyRequestBenchmark {
    @Param
    public CostlyRequest request = CostlyRequest.PLAIN;

    @Param("40000")
    public int campaigns;

    private final AuctionBenchmark auction = new AuctionBenchmark();
    private byte[] body = {};

    @Setup
    public void draw() {
        auction.campaigns = campaigns;
        auction.draw();
        auction.add(request.campaigns());
        body = request.json().getBytes(UTF_8);
    }

    @Benchmark
    public int answer() {
        return auction.answer(body);
    }
}
