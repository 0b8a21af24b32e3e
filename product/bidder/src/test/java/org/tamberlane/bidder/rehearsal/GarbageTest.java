package org.tamberlane.bidder.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tamberlane.http.HttpListener;

@Timeout(120)
class GarbageTest {
    private static final int REQUESTS_PER_PASS = 2_000;
    /** The compiler needs about 40 on three idle processors, and more on busy ones. */
    private static final int MOST_PASSES = 600;

    /** Usual ones. Rare values, such as a category in free text, do leave garbage. */
    private static final String REQUESTS = """
            {"id":"r########","tmax":500,"imp":[{"id":"1",(|"bidfloor":0.##,)"secure":1,
              ("banner":{"w":300,"h":250,"format":[{"w":300,"h":250},{"w":320,"h":50}]}|"banner":{"w":728,"h":90,"battr":[6,7]}
              |"video":{"mimes":["video/mp4"],"minduration":5,"maxduration":30,"protocols":[2,3],"w":640,"h":480})}],
              ("site":{"domain":"site##.example","page":"https://site##.example/a?x=##",|"app":{"bundle":"app#.example",)
                "cat":["IAB(1|7-39|9-30)"],"publisher":{"id":"####"}},
              "device":{"ua":"Mozilla/5.0","ip":"192.0.2.##","devicetype":(2|4),"os":"(Android|iOS)","geo":{"country":"(USA|CAN|JPN)"}},
              "user":{"id":"user-########","data":[{"segment":[{"id":"s#"},{"id":"s##"},{"id":"s##"}]}]},
              (|"bcat":["IAB25","IAB26"],)(|"badv":["rival#.example"],)"cur":["USD"]}""";

    /** From the socket to the socket, with gzip, bids and their notices. In the first passes pools grow, and the calls to C are not yet compiled. */
    @Test
    void aRequestLeavesNoGarbageOnItsThread() throws IOException {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var rehearsal = new Rehearsal(new Template(REQUESTS), () -> false, true, null);
        rehearsal.prepare();
        try (HttpListener listener = rehearsal.listen();
                PlayExchange exchange = rehearsal.connect(listener)) {
            long worker = Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> thread.getName().equals("http"))
                    .findAny()
                    .orElseThrow()
                    .threadId();
            long bytes = Long.MAX_VALUE;
            int bids = 0;
            for (int pass = 1; pass <= MOST_PASSES && (bytes >= REQUESTS_PER_PASS || bids == 0); pass++) {
                bytes = -threads.getThreadAllocatedBytes(worker);
                bids = -exchange.bids();
                while (rehearsal.playRound(exchange) < pass * REQUESTS_PER_PASS) {}
                bytes += threads.getThreadAllocatedBytes(worker);
                bids += exchange.bids();
            }
            assertThat(bids).isPositive();
            assertThat(bytes).as("under a byte a request").isLessThan(REQUESTS_PER_PASS);
        }
    }
}
