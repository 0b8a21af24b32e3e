package org.tamberlane.promisecheck.drive;

import static org.tamberlane.promisecheck.history.History.SECOND;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.Dollars;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Kind;
import org.tamberlane.promisecheck.history.History.Notice;
import org.tamberlane.promisecheck.history.History.Request;

/** Draws each bid's fate and sends its notices, every attempt to a region drawn afresh. */
public final class Notices {
    private static final String PRICE = "${AUCTION_PRICE}";
    private static final int DROPPED = -1;
    private static final int SWAMPING_REPEATS = 400;
    private final List<NoticeLine> bidders;
    private final History history;
    private final Tasks tasks;
    private volatile String swamped = "";
    private volatile String silenced = "";

    public Notices(List<Node> bidders, History history, Tasks tasks) {
        this.bidders = bidders.stream().map(NoticeLine::new).toList();
        this.history = history;
        this.tasks = tasks;
    }

    /** Sends that region the roomy campaign's notices, each many times over, and no others. "" ends it. */
    void swamp(String region) {
        swamped = region;
    }

    /** Drops each new win of that region's bids to one exchange. Repeats and 410s go on. "" ends it. */
    void silence(String region) {
        silenced = region;
    }

    void follow(Request request, Campaign campaign, JsonNode bid, long seed) {
        var fate = new Fate(
                request, campaign, bid.path("burl").asText(), bid.path("lurl").asText(), new SplittableRandom(seed));
        tasks.start(fate::play);
    }

    private final class Fate {
        private final Request request;
        private final Campaign campaign;
        private final String winUrl;
        private final String lossUrl;
        private final SplittableRandom random;
        private volatile boolean acknowledged;

        Fate(Request request, Campaign campaign, String winUrl, String lossUrl, SplittableRandom random) {
            this.request = request;
            this.campaign = campaign;
            this.winUrl = winUrl;
            this.lossUrl = lossUrl;
            this.random = random;
        }

        void play() throws IOException, InterruptedException {
            long bid = bidCost();
            long price = random.nextLong(bid / 3, bid + 1);
            int draw = random.nextInt(1000);
            long window = History.statedWindow(request.id(), request.campaign());
            if (!tasks.sleep(
                    random.nextLong(window > 0 ? window - SECOND : random.nextInt(5) == 0 ? 9 * SECOND : SECOND / 2))) {
                return;
            }
            if (request.test()) {
                send(Kind.MOVES_NO_MONEY, priced(price), 0);
            } else if (campaign.alwaysWins()) {
                win(bid);
            } else if (campaign.id().startsWith(Campaigns.BILLED_LATE)) {
                winAfter(random.nextLong(35 * SECOND, 50 * SECOND), bid);
            } else if (campaign.id().startsWith(Campaigns.ZERO_FIRST)) {
                retry(Kind.ZERO, priced(0), 0);
                winAfter(random.nextLong(draw < 100 ? 30 * SECOND : 6 * SECOND), bid);
            } else if (draw < 120) {
                win(price);
            } else if (draw < 150) { // repeated at once, and again after the window
                tasks.start(() -> send(Kind.WIN, priced(price), price, bidder(draw)));
                win(price);
                winAfter(random.nextLong(40 * SECOND), price);
            } else if (draw < 180) { // never retried
                send(Kind.WIN, priced(price), price);
            } else if (draw < 190) {
                win(bid + price);
            } else if (draw < 195) {
                unpriced();
            } else if (draw >= 980) {
                unpricedAndPriced(draw % 5 == 0 ? bid + price : price);
            } else if (draw < 215) {
                winAfter(random.nextLong(10 * SECOND, 45 * SECOND), price);
            } else if (draw < 220) {
                winAfter(2 * History.HORIZON, price);
            } else if (draw < 225) {
                send(Kind.MOVES_NO_MONEY, winUrl.replace(PRICE, "AUDIT"), 0);
            } else if (draw < 235) {
                send(Kind.FORGED, forged(priced(price)), 0);
            } else if (!lossUrl.isEmpty() && draw < 600) {
                lose(draw, price);
            }
        }

        private void unpriced() throws IOException, InterruptedException {
            retry(Kind.WIN, winUrl.replace(PRICE, random.nextBoolean() ? "" : "%24%7BAUCTION_PRICE%7D"), bidCost());
        }

        private long bidCost() {
            return Objects.requireNonNull(request.bid()).cost();
        }

        /** A pixel fires without the price, before the billing call or after it, and both are repeated. */
        private void unpricedAndPriced(long price) throws IOException, InterruptedException {
            if (random.nextInt(4) == 0) {
                win(price);
            }
            for (int i = 0; i < 2; i++) {
                unpriced();
                winAfter(random.nextLong(random.nextBoolean() ? SECOND : 25 * SECOND), price);
            }
        }

        private NoticeLine bidder(int draw) {
            String region = swamped;
            boolean swamps = !region.isEmpty() && campaign.id().equals(Campaigns.ROOMY);
            List<NoticeLine> open = bidders.stream()
                    .filter(line -> line.region().equals(region) == swamps)
                    .toList();
            return open.get(draw % open.size());
        }

        private void lose(int draw, long price) throws IOException, InterruptedException {
            String loss = lossUrl.replace("${AUCTION_LOSS}", "102");
            if (draw < 245) {
                send(Kind.FORGED, loss.replace("/loss/", "/win/").replace("reason=102", "price=1"), 0);
            } else if (draw < 260) {
                send(Kind.MOVES_NO_MONEY, lossUrl.replace("${AUCTION_LOSS}", "0"), 0);
                win(price);
            } else if (draw < 280) {
                win(price);
                send(Kind.LOSS, loss, 0);
            } else {
                send(Kind.LOSS, loss, 0);
                if (draw < 310) {
                    win(price);
                } else if (draw < 340) {
                    send(Kind.LOSS, loss, 0);
                }
            }
        }

        /** Changes one character of the token, but not its last, whose low bits may carry nothing. */
        private String forged(String url) {
            var changed = new StringBuilder(url);
            int at = random.nextInt(url.lastIndexOf('/') + 1, url.indexOf('?') - 1);
            changed.setCharAt(at, url.charAt(at) == 'A' ? 'B' : 'A');
            return changed.toString();
        }

        private String priced(long cost) {
            return winUrl.replace(PRICE, Dollars.cpmOfCost(cost));
        }

        private void winAfter(long delay, long cost) throws IOException, InterruptedException {
            if (tasks.sleep(delay)) {
                win(cost);
            }
        }

        private void win(long cost) throws IOException, InterruptedException {
            retry(Kind.WIN, priced(cost), cost);
        }

        private void retry(Kind kind, String url, long cost) throws IOException, InterruptedException {
            int status;
            do {
                status = send(kind, url, cost);
            } while ((status == 0 || status == 503) && tasks.sleep(random.nextLong(SECOND / 5, 2 * SECOND)));
        }

        private int send(Kind kind, String url, long cost) throws IOException, InterruptedException {
            return send(kind, url, cost, bidder(random.nextInt(1200)));
        }

        private int send(Kind kind, String url, long cost, NoticeLine bidder) throws IOException, InterruptedException {
            if (isSilenced(kind)) {
                return DROPPED;
            }
            if (kind == Kind.WIN
                    && bidder.region().equals(swamped)
                    && History.now() < request.writeBegan() + History.WIN_WINDOW) {
                tasks.start(() -> bidder.repeat(url, SWAMPING_REPEATS));
            }
            Notice notice = bidder.send(request.id(), kind, cost, url);
            history.notices().add(notice);
            if (kind == Kind.WIN && notice.status() == 204) {
                acknowledged = true;
            }
            return notice.status();
        }

        private boolean isSilenced(Kind kind) {
            return (kind == Kind.WIN || kind == Kind.ZERO)
                    && request.region().equals(silenced)
                    && request.exchange().equals(History.SILENT_EXCHANGE)
                    && !acknowledged
                    && History.now() - request.writeBegan() < 2 * History.HORIZON;
        }
    }
}
