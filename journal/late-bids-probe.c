// Freezes a bidder on this machine again and again under load, and counts the bids that arrive late.
// Usage: probe PID PORT TARGET FREEZES. It sends tmax 20 ms, so with a 10 ms allowance the deadline is 10 ms.
// A request's time is taken after its write returns, and an answer's is the kernel's: no stall here makes a bid late.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { CONNECTIONS = 16, DEADLINE_US = 10000, TMAX_US = 20000, FREEZE_US = 25000 };
static int pid, freezes;
static atomic_int done;

static long micros(struct timespec t) { return t.tv_sec * 1000000 + t.tv_nsec / 1000; }

static void *freezer(void *unused) {
    for (int i = 0; i < freezes; i++) {
        usleep(5000 + rand() % 5000);
        kill(pid, SIGSTOP);
        usleep(FREEZE_US);
        kill(pid, SIGCONT);
    }
    done = 1;
    return unused;
}

int main(int argc, char **argv) {
    if (argc != 5 || (pid = atoi(argv[1])) <= 1) return 2;
    freezes = atoi(argv[4]);
    const char *body = "{\"id\":\"r\",\"tmax\":20,\"imp\":[{\"id\":\"1\",\"banner\":{\"w\":300,\"h\":250}}]}";
    char request[1024], answer[8192], control[256];
    int length = snprintf(request, sizeof request, "POST %s HTTP/1.1\r\nContent-Length: %zu\r\n\r\n%s", argv[3], strlen(body), body);
    struct sockaddr_in bidder = {AF_INET, htons(atoi(argv[2])), {htonl(INADDR_LOOPBACK)}};
    struct pollfd sockets[CONNECTIONS];
    long sent[CONNECTIONS] = {0}, bids = 0, no_bids = 0, past_deadline = 0, past_tmax = 0, worst = 0;
    for (int i = 0, on = 1; i < CONNECTIONS; i++) {
        sockets[i] = (struct pollfd){socket(AF_INET, SOCK_STREAM, 0), POLLIN, 0};
        setsockopt(sockets[i].fd, SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);
        setsockopt(sockets[i].fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
        if (connect(sockets[i].fd, (struct sockaddr *)&bidder, sizeof bidder)) return perror("connect"), 1;
    }
    usleep(100000); // The kernel turns time stamps on in the background.
    pthread_t thread;
    pthread_create(&thread, NULL, freezer, NULL);
    while (!done) {
        for (int i = 0; i < CONNECTIONS; i++) {
            if (sockets[i].revents) {
                struct iovec into = {answer, sizeof answer};
                struct msghdr message = {NULL, 0, &into, 1, control, sizeof control, 0};
                if (recvmsg(sockets[i].fd, &message, 0) < 12 || !CMSG_FIRSTHDR(&message)) goto broken;
                long took = micros(*(struct timespec *)CMSG_DATA(CMSG_FIRSTHDR(&message))) - sent[i];
                if (memcmp(answer + 9, "200", 3) == 0) {
                    bids++;
                    past_deadline += took > DEADLINE_US;
                    past_tmax += took > TMAX_US;
                    worst = took > worst ? took : worst;
                } else {
                    no_bids++;
                }
                sent[i] = 0;
            }
            if (!sent[i]) {
                struct timespec now;
                if (send(sockets[i].fd, request, length, MSG_NOSIGNAL) != length) goto broken;
                clock_gettime(CLOCK_REALTIME, &now);
                sent[i] = micros(now);
            }
        }
        poll(sockets, CONNECTIONS, 100);
    }
    printf("%d freezes: %ld bids, %ld no-bids, %ld bids past the deadline, %ld past tmax, slowest %ld us\n",
           freezes, bids, no_bids, past_deadline, past_tmax, worst);
    return 0;
broken:
    pthread_join(thread, NULL); // Never leave the bidder frozen.
    return fputs("a connection broke\n", stderr), 1;
}
