package org.tamberlane.exchange.play;

import static java.util.Objects.requireNonNullElse;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.exchange.net.Call;
import org.tamberlane.exchange.net.Gzip;
import org.tamberlane.exchange.net.Pool;
import org.tamberlane.exchange.net.ResponseHead;
import org.tamberlane.exchange.net.Sockets;
import org.tamberlane.exchange.net.Text;
import org.tamberlane.exchange.openrtb.ExchangeRates;
import org.tamberlane.exchange.openrtb.Protobuf;
import org.tamberlane.exchange.openrtb.RequestBody;
import org.tamberlane.exchange.openrtb.ResponseBody;
import org.tamberlane.exchange.openrtb.SeatBid;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Bidder;
import org.tamberlane.exchange.record.Event;
import org.tamberlane.exchange.record.EventWriter;
import org.tamberlane.exchange.record.LateBid;
import org.tamberlane.exchange.record.Part;
import org.tamberlane.exchange.workload.Outcome;
import org.tamberlane.exchange.workload.Request;
import org.tamberlane.exchange.workload.Workload;

/** One lane's auctions: sends each request, judges the bids, records them and has their notices sent. */
final class Auctions {
    /** A frozen bidder's answer is awaited long, because a late bid is what the audit looks for. */
    private static final long ANSWER_PATIENCE_MICROS = 120_000_000;

    /** A generator further behind than this skips requests, so that it ends on time. */
    private static final long MOST_LAG_MICROS = 1_000_000;

    private final Workload workload;
    private final String idPrefix;
    private final List<Target> targets;
    private final List<Pool> pools = new ArrayList<>();

    /** Two for each target: first that of ordinary losses, then that of final ones. */
    private final List<Endpoint> endpoints = new ArrayList<>();

    private final EventWriter record;
    private final Path lateBids;
    private final Notices notices;
    private final Visitors visitors;
    private final @Nullable Gzip gzip;
    private final boolean protobuf;
    private final int requestBytes;
    private final ExchangeRates rates;
    private final String currencies;
    private int open;

    /** Where one exchange's requests to one bidder go. The head ends with a length that is yet to be filled in. */
    private record Endpoint(Bidder bidder, String exchange, String head) {
        static Endpoint of(Target target, boolean finalLosses, Plan plan) {
            String exchange = target.bidPaths().isEmpty() ? "" : target.exchangeFor(finalLosses);
            return new Endpoint(
                    target.bidder(),
                    exchange,
                    "POST " + target.bidPaths().get(exchange) + " HTTP/1.1\r\nHost: "
                            + target.address().getHostString()
                            + "\r\nContent-Type: " + (plan.protobuf ? Protobuf.CONTENT_TYPE : "application/json")
                            + "\r\nx-openrtb-version: 2.6\r\n"
                            + (plan.gzip ? "Content-Encoding: gzip\r\nAccept-Encoding: gzip\r\n" : "")
                            + "Content-Length: 00000\r\n\r\n");
        }
    }

    Auctions(Plan plan, Part part, Sockets sockets, EventWriter record, Notices notices, Visitors visitors) {
        this.workload = new Workload(plan.workload);
        this.idPrefix = part.requestIdPrefix();
        this.targets = plan.targets;
        this.record = record;
        this.lateBids = LateBid.fileOf(plan.record, part);
        this.notices = notices;
        this.visitors = visitors;
        this.gzip = plan.gzip ? new Gzip() : null;
        this.protobuf = plan.protobuf;
        this.requestBytes = plan.requestBytes;
        this.rates = plan.rates.withPricesIn(plan.record);
        this.currencies = rates.accepted();
        for (Target target : targets) {
            endpoints.add(Endpoint.of(target, false, plan));
            endpoints.add(Endpoint.of(target, true, plan));
            int connections = target.bidPaths().isEmpty() ? 0 : Math.ceilDiv(plan.connections, plan.lanes);
            pools.add(target.pool(sockets, new Pool.Limits(connections, connections, 1, ANSWER_PATIENCE_MICROS)));
        }
    }

    void hold(int stream, long number, int target, long dueMicros, long nowMicros) {
        Request request = workload.request(stream, number);
        long sendByMicros = Math.min(nowMicros + request.tmaxMillis() * 1000L, dueMicros + MOST_LAG_MICROS);
        open++;
        pools.get(target).submit(new Auction(request, target, dueMicros, sendByMicros), nowMicros);
    }

    void addConnections(int count) {
        for (int i = 0; i < pools.size(); i++) {
            pools.get(i).addConnections(targets.get(i).bidPaths().isEmpty() ? 0 : count);
        }
    }

    List<Pool> pools() {
        return pools;
    }

    boolean isIdle() {
        return open == 0;
    }

    private final class Auction extends Call {
        private final Request request;
        private final String id;
        private final int targetIndex;
        private final Endpoint endpoint;
        private final long dueMicros;
        private final long sendByMicros;

        Auction(Request request, int targetIndex, long dueMicros, long sendByMicros) {
            this.request = request;
            this.id = idPrefix + request.stream() + '-' + request.number();
            this.targetIndex = targetIndex;
            this.endpoint = endpoints.get(2 * targetIndex + (request.finalLosses() ? 1 : 0));
            this.dueMicros = dueMicros;
            this.sendByMicros = sendByMicros;
        }

        @Override
        protected long sendByMicros() {
            return sendByMicros;
        }

        @Override
        protected void write(Text out) {
            out.add(endpoint.head());
            int bodyStart = out.length();
            RequestBody.write(
                    workload.spec().seed(),
                    id,
                    request,
                    requestBytes,
                    currencies,
                    workload.windowSeconds(request),
                    workload.userId(request),
                    out);
            if (protobuf) {
                Protobuf.encodeRequest(out, bodyStart);
            }
            if (gzip != null) {
                gzip.compress(out, bodyStart);
            }
            out.patch(bodyStart - 4, out.length() - bodyStart);
        }

        @Override
        protected void answered(ResponseHead head, byte[] bytes, long kernelMicros) {
            int status = head.status();
            if (status != 200) {
                end(status, kernelMicros, List.of());
                return;
            }
            ResponseBody response = body(head, bytes);
            var bids = new ArrayList<Bid>(2);
            for (SeatBid bid : response.bids()) {
                bids.add(judge(bid, response.flaw(id, rates), response.currency(), bids, kernelMicros));
            }
            end(bids.isEmpty() ? Event.UNREADABLE : status, kernelMicros, bids);
            if (!bids.isEmpty() && kernelMicros - sentMicros > request.tmaxMillis() * 1000L) {
                late(bids, kernelMicros).appendTo(lateBids);
            }
        }

        private LateBid late(List<Bid> bids, long kernelMicros) {
            InetSocketAddress bidder = targets.get(targetIndex).address();
            return new LateBid(
                    bids.stream().map(Bid::id).toList(),
                    bidder.getHostString(),
                    bidder.getPort(),
                    localPort,
                    requestWireBytes,
                    answerWireBytes,
                    request.tmaxMillis(),
                    dueMicros,
                    sentMicros,
                    writtenMicros,
                    kernelMicros);
        }

        @Override
        protected void failed(int status, long nowMicros) {
            end(status, nowMicros, List.of());
        }

        /** One that is compressed unasked is unreadable. */
        private ResponseBody body(ResponseHead head, byte[] bytes) {
            if (gzip == null || !head.gzipped()) {
                return ResponseBody.read(bytes, head.bodyStart(), head.bodyEnd(), protobuf);
            }
            byte[] plain = gzip.decompress(bytes, head.bodyStart(), head.bodyEnd());
            return ResponseBody.read(plain, 0, plain.length, protobuf);
        }

        private Bid judge(SeatBid sent, String responseFlaw, String currency, List<Bid> earlier, long kernelMicros) {
            int imps = request.imps().size();
            int impIndex = sent.impIndex(imps);
            String flaw = responseFlaw.isEmpty() ? sent.flaw(imps, hasFinalLosses(sent)) : responseFlaw;
            for (Bid other : earlier) {
                flaw = other.impIndex() == impIndex ? "a second bid for one imp" : flaw;
            }
            if (flaw.isEmpty() && sent.exp() < workload.windowSeconds(request)) {
                flaw = "exp is shorter than the imp's";
            }
            long priceNanoUsd = rates.nanoUsd(currency, sent);
            Outcome outcome = workload.outcome(request, Math.max(0, impIndex), priceNanoUsd);

            boolean onTime = kernelMicros - writtenMicros <= request.tmaxMillis() * 1000L;
            var bid = new Bid(
                    requireNonNullElse(sent.id(), ""),
                    impIndex,
                    requireNonNullElse(sent.cid(), ""),
                    sent.creativeId(),
                    sent.w(),
                    sent.h(),
                    priceNanoUsd,
                    outcome.won() && onTime && flaw.isEmpty(),
                    flaw);
            if (bid.won() && sent.burl() != null) {
                int delayMillis = workload.noticeDelayMillis(request, outcome, kernelMicros / 1000);
                notices.won(
                        bid,
                        sent.priceNanoUsd(),
                        nanos -> rates.worthNanoUsd(currency, sent, nanos),
                        sent.burl(),
                        outcome,
                        delayMillis,
                        targetIndex,
                        kernelMicros);
                visitors.see(bid, requireNonNullElse(sent.adm(), ""), kernelMicros);
            } else if (flaw.isEmpty() && sent.lurl() != null) {
                notices.lost(bid, sent.lurl(), outcome, targetIndex, kernelMicros);
            }
            return bid;
        }

        /** Only for the two exchanges of a local cluster is it known what a bid must carry. */
        private boolean hasFinalLosses(SeatBid sent) {
            String exchange = endpoint.exchange();
            return exchange.equals(Target.FINAL_LOSSES) || (!exchange.equals(Target.DEFAULT) && sent.lurl() != null);
        }

        private void end(int status, long endMicros, List<Bid> bids) {
            open--;
            record.write(new Answer(
                    request.stream(),
                    request.number(),
                    endpoint.bidder(),
                    endpoint.exchange(),
                    dueMicros,
                    sentMicros,
                    writtenMicros,
                    endMicros,
                    status,
                    bids));
        }
    }
}
