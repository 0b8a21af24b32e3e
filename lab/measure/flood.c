// Offers a bidder on loopback more than it can serve, whatever it answers, and sends each win once. It spins.
//   flood REQUESTS PORT PATH FINAL_LOSSES_PATH MANNER
// REQUESTS is as for slices.c. MANNER may hold these words:
//   tls, gzip
//   redial  A connection whose bid request is overdue is reset and dialled again. Otherwise it waits.
//   mixed   Wins take idle connections of the bid requests. Otherwise they have their own, and a few get a new one
//   each.
// Each line of input is a step: RATE SETTLING_SECONDS SECONDS CONNECTIONS. Its line of output is a struct tally, and
// the p99 of the answers in microseconds. A step with a rate of 0 waits until all connections are idle.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <libdeflate.h>
#include <math.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <signal.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <unistd.h>

enum { MOST_CONNECTIONS = 20000, WIN_CONNECTIONS = 8, IN_BYTES = 1 << 15, OUT_BYTES = 1 << 16, BURST = 32 };
enum { BUCKETS = 20000, BUCKET_NANOS = 100000, POLL_NANOS = 100000, SWEEP_NANOS = 10000000 };
static const long TMAX_NANOS = 80000000, BEHIND_NANOS = 20000000, PATIENCE_NANOS = 10000000000;
static const double WIN_SHARE = 0.055, SINGLE_SHARE = 0.02;

struct connection {
    enum { UNUSED, BIDS, WINS, SINGLE_WIN } use;
    enum { DIALLING, IDLE, ASKING, NOTIFYING } state;
    int fd, length, idle_at;
    long sent;
    SSL *ssl;
    char *in;
};

// Only wins are counted through the whole step. A request is held back if it finds no idle connection.
static struct tally { long offered, held_back, timely, bids, late, late_bids, dials, wins; } tally;

static struct connection all[MOST_CONNECTIONS], *idle[MOST_CONNECTIONS];
static int used, pool, idles, singles, poller, port, gzip, redial, mixed, waits[BUCKETS];
static char *requests, **paths;
static long requests_bytes, next_request, counted_from;
static SSL_CTX *tls;
static struct libdeflate_decompressor *inflater;

static void require(int holds, const char *what) {
    if (!holds) {
        fprintf(stderr, "flood: cannot %s\n", what);
        exit(1);
    }
}

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time); // The clock of the kernel's stamps.
    return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void dial(struct connection *c) {
    // Many sources spare the kernel a long search for a free port.
    struct sockaddr_in from = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK + lrand48() % 200)}};
    struct sockaddr_in to = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    c->fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), c->state = DIALLING, c->length = 0, c->sent = now();
    setsockopt(c->fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    setsockopt(c->fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &(int){1}, sizeof(int));
    setsockopt(c->fd, SOL_SOCKET, SO_TIMESTAMPNS, &(int){1}, sizeof(int));
    setsockopt(c->fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
    require(!bind(c->fd, (struct sockaddr *)&from, sizeof from), "open a socket");
    require(!connect(c->fd, (struct sockaddr *)&to, sizeof to) || errno == EINPROGRESS, "connect");
    epoll_ctl(poller, EPOLL_CTL_ADD, c->fd, &(struct epoll_event){EPOLLIN | EPOLLOUT | EPOLLET, {.ptr = c}});
    tally.dials += c->sent >= counted_from;
}

static struct connection *add(int use) {
    struct connection *c = all + (use == SINGLE_WIN ? pool : used);
    while (c->use != UNUSED) c++;
    used += c == all + used;
    require(used < MOST_CONNECTIONS, "have so many connections");
    c->use = use, c->in = c->in ? c->in : malloc(IN_BYTES);
    dial(c);
    return c;
}

static void release(struct connection *c) { c->state = IDLE, c->length = 0, idle[c->idle_at = idles++] = c; }

static void hang_up(struct connection *c) {
    require(c->use != WINS, "go on after a connection of wins was closed");
    if (c->state == IDLE) (idle[c->idle_at] = idle[--idles])->idle_at = c->idle_at;
    tally.late += c->state == ASKING && c->sent >= counted_from;
    SSL_free(c->ssl), c->ssl = NULL, close(c->fd), ERR_clear_error();
    if (c->use == BIDS) {
        dial(c);
    } else {
        c->use = UNUSED, singles--;
    }
}

// A send fails only on a connection that has ended, which the next poll reports.
static void put(struct connection *c, int state, const char *bytes, int length) {
    int sent = c->ssl ? SSL_write(c->ssl, bytes, length) : send(c->fd, bytes, length, 0);
    require(sent == length || (sent <= 0 && errno != EAGAIN), "send at once");
    c->state = state, c->sent = now();
}

static void send_request(long due) {
    static char message[OUT_BYTES + 1024];
    tally.offered += due >= counted_from, tally.held_back += due >= counted_from && !idles;
    if (!idles) return;
    char *record = requests + next_request;
    int length;
    memcpy(&length, record, sizeof length);
    require(length <= OUT_BYTES, "send so large a request");
    int head =
        sprintf(message,
                "POST %s HTTP/1.1\r\nHost: bidder\r\nContent-Type: application/json\r\n"
                "x-openrtb-version: 2.6\r\n%sContent-Length: %d\r\n\r\n",
                paths[record[4] != 0], gzip ? "Content-Encoding: gzip\r\nAccept-Encoding: gzip\r\n" : "", length);
    memcpy(message + head, record + 5, length);
    put(idle[--idles], ASKING, message, head + length);
    next_request = (next_request + 5 + length) % requests_bytes;
}

static void send_win(char *url) {
    char line[4096] = "GET ", *out = line + 4;
    for (char *in = strchr(url + strlen("https://"), '/'); *in != '"'; in++) {
        if (*in == '$') {
            out = stpcpy(out, "0.01"), in = strchr(in, '}');
        } else {
            *out++ = *in;
        }
    }
    out = stpcpy(out, " HTTP/1.1\r\nHost: bidder\r\n\r\n");
    tally.wins++;
    if (mixed && idles) {
        put(idle[--idles], NOTIFYING, line, out - line);
    } else if (drand48() < SINGLE_SHARE) {
        strcpy(add(SINGLE_WIN)->in, line), singles++;
    } else {
        put(&all[tally.wins % WIN_CONNECTIONS], NOTIFYING, line, out - line);
    }
}

static void send_wins(char *body, size_t length) {
    static char plain[OUT_BYTES];
    if (*body == 0x1f) {
        require(!libdeflate_gzip_decompress(inflater, body, length, plain, sizeof plain, &length), "gunzip an answer");
        body = plain;
    }
    for (char *url, *end = body + length; (url = memmem(body, end - body, "\"burl\":\"", 8)); body = url + 8)
        send_win(url + 8);
}

// Until the answer that is about to be read. A long wait is the kernel's figure, since this process may itself be slow.
static long wait_of(struct connection *c) {
    long waited = now() - c->sent;
    _Alignas(struct cmsghdr) char control[64];
    struct msghdr peek = {.msg_iov = &(struct iovec){&(char){0}, 1},
                          .msg_iovlen = 1,
                          .msg_control = control,
                          .msg_controllen = sizeof control};
    if (waited <= TMAX_NANOS || c->state != ASKING || recvmsg(c->fd, &peek, MSG_PEEK) < 1 || !peek.msg_controllen)
        return waited;
    struct timespec *stamp = (struct timespec *)CMSG_DATA(CMSG_FIRSTHDR(&peek));
    return fmax(0, stamp->tv_sec * 1000000000L + stamp->tv_nsec - c->sent);
}

static void count_answer(long waited, int bid) {
    int late = waited > TMAX_NANOS;
    tally.timely += !late, tally.bids += bid && !late, tally.late += late, tally.late_bids += bid && late;
    waits[waited / BUCKET_NANOS < BUCKETS ? waited / BUCKET_NANOS : BUCKETS - 1]++;
}

static int has_ended(struct connection *c, int result) {
    return result <= 0 && (c->ssl ? SSL_get_error(c->ssl, result) != SSL_ERROR_WANT_READ : !result || errno != EAGAIN);
}

static void finish_dialling(struct connection *c) {
    if (tls) {
        if (!c->ssl) SSL_set_fd(c->ssl = SSL_new(tls), c->fd);
        int result = SSL_connect(c->ssl);
        if (has_ended(c, result)) hang_up(c);
        if (result != 1) return;
    }
    epoll_ctl(poller, EPOLL_CTL_MOD, c->fd, &(struct epoll_event){EPOLLIN, {.ptr = c}});
    c->state = NOTIFYING;
    if (c->use == BIDS) release(c);
    if (c->use == SINGLE_WIN) put(c, NOTIFYING, c->in, strlen(c->in));
}

static void receive(struct connection *c) {
    long waited = wait_of(c);
    int got;
    do {
        char *to = c->in + c->length;
        got = c->ssl ? SSL_read(c->ssl, to, IN_BYTES - c->length) : recv(c->fd, to, IN_BYTES - c->length, 0);
        if (got > 0 && c->use != WINS) c->length += got;
    } while (c->ssl && got > 0 && SSL_has_pending(c->ssl));
    char *head_end = memmem(c->in, c->length, "\r\n\r\n", 4);
    char *field = head_end ? memmem(c->in, head_end - c->in, "ength: ", 7) : NULL;
    int length = field ? atoi(field + 7) : 0, ended = has_ended(c, got);
    if (!head_end || head_end + 4 + length > c->in + c->length) {
        if (ended) hang_up(c);
        return;
    }
    require(c->state != IDLE && head_end + 4 + length == c->in + c->length, "take an answer that has no request");
    int bid = atoi(c->in + strlen("HTTP/1.1 ")) == 200;
    if (c->state == ASKING && c->sent >= counted_from) count_answer(waited, bid);
    if (bid && drand48() < WIN_SHARE) send_wins(head_end + 4, length);
    c->state = NOTIFYING;
    if (ended || c->use == SINGLE_WIN || memmem(c->in, head_end - c->in, ": close", 7)) {
        hang_up(c);
    } else {
        release(c);
    }
}

// A few handshakes at a time, so that the requests keep their pace.
static void poll_once(void) {
    static struct connection *dialling[MOST_CONNECTIONS];
    static char queued[MOST_CONNECTIONS];
    static int count;
    struct epoll_event events[4 * BURST];
    for (int i = 0, ready = epoll_wait(poller, events, 4 * BURST, 0); i < ready; i++) {
        struct connection *c = events[i].data.ptr;
        if (c->state != DIALLING) {
            receive(c);
        } else if (!queued[c - all]) {
            queued[c - all] = 1, dialling[count++] = c;
        }
    }
    for (int left = tls ? 1 : BURST; left > 0 && count > 0; left--) {
        struct connection *c = dialling[--count];
        queued[c - all] = 0;
        if (c->use != UNUSED && c->state == DIALLING) finish_dialling(c);
    }
}

static void give_up_overdue(long time) {
    for (struct connection *c = all; c < all + used; c++) {
        int overdue = redial && c->state == ASKING && time - c->sent > TMAX_NANOS;
        if (overdue) receive(c);
        if ((overdue && c->state == ASKING) || (c->use == SINGLE_WIN && time - c->sent > PATIENCE_NANOS)) hang_up(c);
    }
}

// Poisson arrivals. Those for which this process is too slow are not offered.
static void play(double rate, long end) {
    for (long time, due = now(), polled = 0, swept = 0; (time = now()) < end || idles < pool || singles;) {
        require(time < end + 3 * PATIENCE_NANOS, "wait any longer for an answer");
        if (time - due > BEHIND_NANOS) due = time;
        for (int sent = 0; rate && due <= time && due < end && sent < BURST; due -= log(1 - drand48()) * 1e9 / rate) {
            sent += idles > 0;
            send_request(due);
        }
        if (time - polled > POLL_NANOS) poll_once(), polled = time;
        if (time - swept > SWEEP_NANOS) give_up_overdue(swept = time);
    }
}

static long p99_micros(void) {
    long answers = 0, bucket = 0;
    for (int i = 0; i < BUCKETS; i++) answers += waits[i];
    for (long seen = 0; seen < answers * 0.99;) seen += waits[bucket++];
    return bucket * BUCKET_NANOS / 1000;
}

int main(int argc, char **argv) {
    int file = argc == 6 ? open(argv[1], O_RDONLY) : -1, connections;
    require(file >= 0, "run without the arguments that flood.c lists");
    requests_bytes = lseek(file, 0, SEEK_END);
    requests = mmap(NULL, requests_bytes, PROT_READ, MAP_PRIVATE | MAP_POPULATE, file, 0);
    port = atoi(argv[2]), paths = argv + 3, inflater = libdeflate_alloc_decompressor();
    gzip = !!strstr(argv[5], "gzip"), redial = !!strstr(argv[5], "redial"), mixed = !!strstr(argv[5], "mixed");
    if (strstr(argv[5], "tls")) {
        SSL_CTX_set_read_ahead(tls = SSL_CTX_new(TLS_client_method()), 1);
        SSL_CTX_set_ciphersuites(tls, "TLS_AES_128_GCM_SHA256");
    }
    signal(SIGPIPE, SIG_IGN), srand48(getpid()), poller = epoll_create1(0);
    while (used < WIN_CONNECTIONS) add(WINS);
    for (int i = 0; i < WIN_CONNECTIONS; i++) {
        for (long end = now() + PATIENCE_NANOS; all[i].state == DIALLING; poll_once()) require(now() < end, "connect");
    }
    for (double rate, settling, seconds; scanf("%lf %lf %lf %d", &rate, &settling, &seconds, &connections) == 4;) {
        tally = (struct tally){0}, memset(waits, 0, sizeof waits), counted_from = now() + settling * 1e9;
        for (; pool < connections; pool++) add(BIDS);
        play(rate, counted_from + seconds * 1e9);
        printf("%ld %ld %ld %ld %ld %ld %ld %ld %ld\n", tally.offered, tally.held_back, tally.timely, tally.bids,
               tally.late, tally.late_bids, tally.dials, tally.wins, p99_micros());
        fflush(stdout);
    }
}
