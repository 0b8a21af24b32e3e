// Loads servers on loopback in turn, each for a short slice, in a new random order every round. It spins.
//   slices REQUESTS RATE SLICE_MS ROUNDS WIN_SHARE WIRE CONNECTIONS [PORT PATH FINAL_LOSSES_PATH SCHEDSTAT_FILE]...
// REQUESTS holds, for each, the body's length in four bytes, a byte that is 1 if its losses are final, and the body.
// WIRE may hold the words tls and gzip. A negative WIN_SHARE sends no notices; otherwise they follow bids at once.
// After each round it prints a line for each server: its answers, bids and errors, and its thread's nanoseconds.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <libdeflate.h>
#include <math.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <signal.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <unistd.h>

enum { NOTICE_CONNECTIONS = 16, IN_BYTES = 1 << 16, BODY_BYTES = 1 << 20, BURST = 16, POLL_NANOS = 30000 };
static const long PATIENCE_NANOS = 10000000000, SETTLING_NANOS = 1500000;

struct connection {
    int fd, length;
    SSL *ssl;
    struct server *server; // None on a connection for notices, whose answers are dropped.
    char in[IN_BYTES];
};

struct server {
    char *paths[2];
    int clock;
    struct connection *all, **idle;
    long taken, returned, notices, next_request, answers, bids, errors, nanos;
};

static char *requests;
static long requests_bytes;
static int connections, poller, gzip;
static double rate, win_share;
static SSL_CTX *tls;
static struct libdeflate_decompressor *inflater;

static void require(int holds, const char *what) {
    if (!holds) {
        fprintf(stderr, "slices: cannot %s\n", what);
        exit(1);
    }
}

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000L + time.tv_nsec;
}

// Exact while the thread sleeps, as it does between slices.
static long thread_nanos(struct server *server) {
    char text[64] = {0};
    require(pread(server->clock, text, sizeof text - 1, 0) > 0, "read a thread's clock");
    return atol(text);
}

static void put(struct connection *connection, const char *bytes, int length) {
    for (long end = now() + PATIENCE_NANOS; length > 0;) {
        int sent = connection->ssl ? SSL_write(connection->ssl, bytes, length) : send(connection->fd, bytes, length, 0);
        require(sent > 0 || (errno == EAGAIN && now() < end), "send");
        if (sent > 0) bytes += sent, length -= sent;
    }
}

static void dial(struct server *server, int port) {
    server->all = calloc(connections + NOTICE_CONNECTIONS, sizeof *server->all);
    server->idle = calloc(connections, sizeof *server->idle);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    for (int i = 0, on = 1; i < connections + NOTICE_CONNECTIONS; i++) {
        struct connection *connection = &server->all[i];
        connection->fd = socket(AF_INET, SOCK_STREAM, 0);
        setsockopt(connection->fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
        require(!connect(connection->fd, (struct sockaddr *)&address, sizeof address), "connect");
        if (tls) {
            SSL_set_fd(connection->ssl = SSL_new(tls), connection->fd);
            require(SSL_connect(connection->ssl) == 1, "shake hands");
        }
        fcntl(connection->fd, F_SETFL, O_NONBLOCK);
        epoll_ctl(poller, EPOLL_CTL_ADD, connection->fd, &(struct epoll_event){EPOLLIN, {.ptr = connection}});
        if (i < connections) connection->server = server, server->idle[server->returned++] = connection;
    }
}

static void send_request(struct server *server) {
    static char message[BODY_BYTES + 1024];
    char *record = requests + server->next_request;
    int length;
    memcpy(&length, record, sizeof length);
    require(length <= BODY_BYTES, "send so large a request");
    int head = sprintf(message,
                       "POST %s HTTP/1.1\r\nHost: bidder\r\nContent-Type: application/json\r\n"
                       "x-openrtb-version: 2.6\r\n%sContent-Length: %d\r\n\r\n",
                       server->paths[record[4] != 0], gzip ? "Content-Encoding: gzip\r\nAccept-Encoding: gzip\r\n" : "",
                       length);
    memcpy(message + head, record + 5, length);
    put(server->idle[server->taken++ % connections], message, head + length);
    server->next_request = (server->next_request + 5 + length) % requests_bytes;
}

static void send_notice(struct server *server, char *url, char *value) {
    char line[4096] = "GET ", *out = line + 4;
    for (char *in = strchr(url + strlen("https://"), '/'); *in != '"'; in++) {
        if (*in == '$') {
            out = stpcpy(out, value), in = strchr(in, '}');
        } else {
            *out++ = *in;
        }
    }
    out = stpcpy(out, " HTTP/1.1\r\nHost: bidder\r\n\r\n");
    put(&server->all[connections + server->notices++ % NOTICE_CONNECTIONS], line, out - line);
}

static void send_notices(struct server *server, char *body, size_t length) {
    static char plain[BODY_BYTES];
    if (*body == 0x1f) {
        require(!libdeflate_gzip_decompress(inflater, body, length, plain, sizeof plain, &length), "gunzip an answer");
        body = plain;
    }
    for (char *url, *end = body + length; (url = memmem(body, end - body, "\"burl\":\"", 8)); body = url + 8) {
        char *after = strchr(url + 8, '"');
        if (drand48() < win_share) {
            send_notice(server, url + 8, "0.5");
        } else if (!memcmp(after, "\",\"lurl\":\"", 10)) {
            send_notice(server, after + 10, "102");
        }
    }
}

static void receive(struct connection *connection) {
    int got;
    do {
        char *to = connection->in + connection->length;
        int room = IN_BYTES - connection->length;
        got = connection->ssl ? SSL_read(connection->ssl, to, room) : recv(connection->fd, to, room, 0);
        require(got != 0, "go on after a connection was closed");
        if (got > 0 && connection->server) connection->length += got;
    } while (connection->ssl && got > 0 && SSL_has_pending(connection->ssl));
    char *head = connection->in, *head_end = memmem(head, connection->length, "\r\n\r\n", 4);
    if (!head_end) return;
    char *field = memmem(head, head_end - head, "ength: ", 7), *body = head_end + 4;
    int length = field ? atoi(field + 7) : 0, status = atoi(head + strlen("HTTP/1.1 "));
    if (body + length > head + connection->length) return;
    struct server *server = connection->server;
    server->answers++, server->bids += status == 200, server->errors += status != 200 && status != 204;
    if (status == 200 && win_share >= 0) send_notices(server, body, length);
    connection->length = 0, server->idle[server->returned++ % connections] = connection;
}

// Poisson arrivals, and then a wait for the last answer and for the notices behind it.
static void play_slice(struct server *server, long nanos) {
    long due = now(), end = due + nanos, polled = 0, answered = end;
    for (long time; (time = now()) < answered + SETTLING_NANOS;) {
        require(time < end + PATIENCE_NANOS, "wait any longer for an answer");
        for (int sent = 0; due <= time && time < end && sent < BURST && server->taken < server->returned; sent++) {
            send_request(server);
            due -= log(1 - drand48()) * 1e9 / rate;
        }
        if (time - polled < POLL_NANOS) continue;
        struct epoll_event events[64];
        for (int i = 0, ready = epoll_wait(poller, events, 64, 0); i < ready; i++) receive(events[i].data.ptr);
        polled = now();
        if (polled > end && server->returned - server->taken < connections) answered = polled;
    }
}

int main(int argc, char **argv) {
    int count = (argc - 8) / 4, file = count > 0 ? open(argv[1], O_RDONLY) : -1;
    require(file >= 0, "run without the arguments that slices.c lists");
    requests_bytes = lseek(file, 0, SEEK_END);
    requests = mmap(NULL, requests_bytes, PROT_READ, MAP_PRIVATE | MAP_POPULATE, file, 0);
    rate = atof(argv[2]), win_share = atof(argv[5]), connections = atoi(argv[7]);
    gzip = strstr(argv[6], "gzip") != NULL, inflater = libdeflate_alloc_decompressor();
    if (strstr(argv[6], "tls")) {
        SSL_CTX_set_read_ahead(tls = SSL_CTX_new(TLS_client_method()), 1);
        SSL_CTX_set_ciphersuites(tls, "TLS_AES_128_GCM_SHA256");
    }
    signal(SIGPIPE, SIG_IGN), srand48(getpid()), poller = epoll_create1(0);
    struct server *servers = calloc(count, sizeof *servers);
    int order[count];
    for (int i = 0; i < count; i++) {
        char **words = argv + 8 + 4 * (order[i] = i);
        servers[i] = (struct server){.paths = {words[1], words[2]}, .clock = open(words[3], O_RDONLY)};
        dial(&servers[i], atoi(words[0]));
    }
    for (int i = 0; i < count; i++) servers[i].nanos = thread_nanos(&servers[i]);
    for (int rounds = atoi(argv[4]); rounds > 0; rounds--) {
        for (int i = 0; i < count; i++) {
            int pick = i + lrand48() % (count - i), picked = order[pick];
            order[pick] = order[i], order[i] = picked;
            play_slice(&servers[picked], atol(argv[3]) * 1000000);
        }
        for (struct server *server = servers; server < servers + count; server++) {
            long nanos = thread_nanos(server);
            printf("%ld %ld %ld %ld\n", server->answers, server->bids, server->errors, nanos - server->nanos);
            server->answers = server->bids = server->errors = 0, server->nanos = nanos;
        }
        fflush(stdout);
    }
}
