// The least that a bidder can cost: threads that frame HTTP/1.1 requests, gunzip them if need be, and answer.
//   floor THREADS BID_PERCENT [CERT.pem KEY.pem]
// It prints its port on loopback, and ends when its standard input does. Given FLOOR_PORT, it listens there on every
// address until it is killed.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <libdeflate.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <unistd.h>

enum {
    TURN_NANOS = 1000000, // Sockets are served this often, so that one wake-up serves many.
    ROUND = 32,           // Sockets that are all read before any is answered.
    EVENTS = 16384,
    IN_BYTES = 1 << 16,
    OUT_BYTES = 1 << 16,
    BID_BYTES = 1400,
};

struct connection {
    int fd;
    SSL *ssl;
    char *rest; // The start of a request that is not whole yet.
    int rest_length;
};

struct worker {
    int epoll;
    long served;
    struct libdeflate_decompressor *inflater;
    struct epoll_event events[EVENTS];
    char in[IN_BYTES], out[ROUND * OUT_BYTES], plain[1 << 20];
};

static const char NO_BID[] = "HTTP/1.1 204 No Content\r\n\r\n";
static char bid[BID_BYTES + 64];
static int bid_length, bid_percent;

static void require(int holds, const char *what) {
    if (!holds) {
        fprintf(stderr, "floor: cannot %s\n", what);
        exit(1);
    }
}

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000L + time.tv_nsec;
}

// Writes an answer to `out` for each whole request, keeps what is left over, and returns the bytes written.
static int serve(struct worker *worker, struct connection *connection, int length, char *out) {
    char *in = worker->in;
    if (connection->rest_length) {
        require(connection->rest_length <= IN_BYTES, "hold so large a request");
        memcpy(connection->rest + connection->rest_length, in, length);
        in = connection->rest;
        length += connection->rest_length;
    }
    int written = 0;
    for (char *end; (end = memmem(in, length, "\r\n\r\n", 4));) {
        char *field = memmem(in, end - in, "Content-Length: ", 16), *body = end + 4;
        int body_length = field ? atoi(field + 16) : 0, whole = body - in + body_length;
        if (whole > length) break;
        require(written + bid_length <= OUT_BYTES, "answer so long a pipeline");
        if (body_length && *body == 0x1f) {
            size_t size;
            require(!libdeflate_gzip_decompress(worker->inflater, body, body_length, worker->plain,
                                                sizeof worker->plain, &size),
                    "gunzip a request");
        }
        int bids = worker->served++ * 37 % 100 < bid_percent;
        int answer_length = bids ? bid_length : (int)sizeof NO_BID - 1;
        memcpy(out + written, bids ? bid : NO_BID, answer_length);
        written += answer_length;
        in += whole;
        length -= whole;
    }
    if (length) {
        if (!connection->rest) connection->rest = malloc(2 * IN_BYTES);
        memmove(connection->rest, in, length);
    }
    connection->rest_length = length;
    return written;
}

// Returns 0 at the end of the stream, and -1 if a TLS record or handshake is not whole yet.
static int receive(struct connection *connection, char *in) {
    SSL *ssl = connection->ssl;
    if (!ssl) {
        int length = recv(connection->fd, in, IN_BYTES, 0);
        return length < 0 ? 0 : length;
    }
    int length = 0, got;
    do {
        got = SSL_read(ssl, in + length, IN_BYTES - length);
        length += got > 0 ? got : 0;
    } while (got > 0 && length < IN_BYTES && SSL_has_pending(ssl));
    return length ? length : SSL_get_error(ssl, got) == SSL_ERROR_WANT_READ ? -1 : 0;
}

static void drop(struct connection *connection) {
    SSL_free(connection->ssl);
    close(connection->fd);
    free(connection->rest);
    free(connection);
}

static void serve_round(struct worker *worker, struct epoll_event *events, int count) {
    int ends[ROUND + 1] = {0};
    for (int i = 0; i < count; i++) {
        int length = receive(events[i].data.ptr, worker->in);
        if (length == 0) drop(events[i].data.ptr);
        ends[i + 1] = ends[i] + (length > 0 ? serve(worker, events[i].data.ptr, length, worker->out + ends[i]) : 0);
    }
    for (int i = 0; i < count; i++) {
        struct connection *connection = events[i].data.ptr;
        int length = ends[i + 1] - ends[i];
        if (length == 0) continue;
        if (connection->ssl) {
            SSL_write(connection->ssl, worker->out + ends[i], length);
        } else {
            send(connection->fd, worker->out + ends[i], length, 0);
        }
    }
}

static void *work(void *argument) {
    struct worker *worker = argument;
    for (long turn_start = 0;;) {
        long rest = turn_start + TURN_NANOS - now();
        if (rest > 0) nanosleep(&(struct timespec){0, rest}, NULL);
        int ready = epoll_wait(worker->epoll, worker->events, EVENTS, -1);
        turn_start = now();
        for (int first = 0; first < ready; first += ROUND) {
            serve_round(worker, worker->events + first, ready - first < ROUND ? ready - first : ROUND);
        }
    }
    return NULL;
}

static void *exit_with_input(void *unused) {
    (void)unused;
    while (getchar() != EOF) continue;
    _exit(0);
}

static SSL_CTX *load_tls(const char *cert_file, const char *key_file) {
    SSL_CTX *tls = SSL_CTX_new(TLS_server_method());
    SSL_CTX_set_read_ahead(tls, 1);
    require(SSL_CTX_use_certificate_chain_file(tls, cert_file) == 1 &&
                SSL_CTX_use_PrivateKey_file(tls, key_file, SSL_FILETYPE_PEM) == 1,
            "read the certificate and its key");
    return tls;
}

static int listen_on(int port) {
    struct sockaddr_in address = {
        .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(port ? INADDR_ANY : INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    setsockopt(listener, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    require(!bind(listener, (struct sockaddr *)&address, size) && !listen(listener, 4096) &&
                !getsockname(listener, (struct sockaddr *)&address, &size),
            "listen");
    printf("%d\n", ntohs(address.sin_port));
    fflush(stdout);
    return listener;
}

int main(int argc, char **argv) {
    require(argc == 3 || argc == 5, "run without THREADS BID_PERCENT [CERT.pem KEY.pem]");
    int threads = atoi(argv[1]);
    bid_percent = atoi(argv[2]);
    SSL_CTX *tls = argc == 5 ? load_tls(argv[3], argv[4]) : NULL;
    // The generator reads this as a bid, which wins nothing because it names no request.
    bid_length = sprintf(bid, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%-*s", BID_BYTES, BID_BYTES,
                         "{\"seatbid\":[{\"bid\":[{}]}]}");
    signal(SIGPIPE, SIG_IGN);

    pthread_t thread;
    const char *port = getenv("FLOOR_PORT");
    if (!port) {
        pthread_create(&thread, NULL, exit_with_input, NULL);
    }
    struct worker *workers = calloc(threads, sizeof *workers);
    for (int i = 0; i < threads; i++) {
        workers[i].epoll = epoll_create1(0);
        workers[i].inflater = libdeflate_alloc_decompressor();
        pthread_create(&thread, NULL, work, &workers[i]);
    }
    for (int listener = listen_on(port ? atoi(port) : 0), next = 0;; next = (next + 1) % threads) {
        struct connection *connection = calloc(1, sizeof *connection);
        connection->fd = accept4(listener, NULL, NULL, SOCK_NONBLOCK);
        require(connection->fd >= 0, "accept a connection");
        if (tls) {
            connection->ssl = SSL_new(tls);
            SSL_set_fd(connection->ssl, connection->fd);
            SSL_set_accept_state(connection->ssl);
        }
        epoll_ctl(workers[next].epoll, EPOLL_CTL_ADD, connection->fd,
                  &(struct epoll_event){EPOLLIN, {.ptr = connection}});
    }
}
