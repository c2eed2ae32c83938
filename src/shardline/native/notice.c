/* Puts off a worker's death from SIGTERM until its agents let it go. See worker/link/notice.py.

   All happens within the handler, which needs no lock, no memory and no other thread. The thread that it interrupts
   may hold any of those, Python's own lock too, and never runs again. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SOCKETS_MAX = 256 };

static struct {
    char packet[64], warning[256];
    int packet_bytes, milliseconds;
} terms;
static atomic_int owner;                /* a forked child inherits the handler, but is no worker */
static atomic_int sockets[SOCKETS_MAX]; /* each is a descriptor plus one, or 0 */

static int64_t milliseconds_now(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000LL + now.tv_nsec / 1000000;
}

/* Returns whether all agents have hung up in time. */
static int tell_agents_and_wait(void) {
    struct pollfd agents[SOCKETS_MAX];
    int count = 0;
    for (int i = 0; i < SOCKETS_MAX; i++) {
        int descriptor = sockets[i] - 1;
        if (descriptor < 0) continue;
        /* Once the agent has hung up, another thread may close it and give its number to a new connection. */
        int own = fcntl(descriptor, F_DUPFD_CLOEXEC, 3);
        agents[count++] = (struct pollfd){own < 0 ? descriptor : own, POLLOUT | POLLRDHUP, 0};
    }
    for (int64_t end = milliseconds_now() + terms.milliseconds, left; count && (left = end - milliseconds_now()) > 0;) {
        if (poll(agents, count, left) <= 0) continue;
        for (int i = count - 1; i >= 0; i--) {
            int is_over = agents[i].revents & ~POLLOUT;
            if (agents[i].revents == POLLOUT) {
                if (send(agents[i].fd, terms.packet, terms.packet_bytes, MSG_NOSIGNAL | MSG_DONTWAIT) >= 0)
                    agents[i].events = POLLRDHUP;
                else
                    is_over = errno != EAGAIN;
            }
            if (is_over) agents[i] = agents[--count];
        }
    }
    return !count;
}

static void on_notice(int number) {
    pid_t process = getpid();
    if (process == owner) {
        /* The kernel may pick any thread, and the main one must not go on to train or to exit. */
        if (syscall(SYS_gettid) != process) syscall(SYS_tgkill, process, process, number);
        struct pollfd errors = {STDERR_FILENO, POLLOUT, 0};
        if (!tell_agents_and_wait() && poll(&errors, 1, 0) > 0 && errors.revents == POLLOUT)
            (void)!write(errors.fd, terms.warning, strlen(terms.warning));
    }
    sigset_t blocked;
    sigemptyset(&blocked);
    sigaddset(&blocked, number);
    signal(number, SIG_DFL);
    sigprocmask(SIG_UNBLOCK, &blocked, NULL);
    raise(number);
    _exit(128 + number); /* The first process of a PID namespace cannot kill itself. */
}

static void replace_handler(void (*old)(int), void (*new)(int)) {
    struct sigaction found, wanted = {.sa_handler = new};
    if (sigaction(SIGTERM, NULL, &found) == 0 && found.sa_handler == old) sigaction(SIGTERM, &wanted, NULL);
}

void set_notice_terms(const char *packet, int packet_bytes, const char *warning, int milliseconds) {
    terms.packet_bytes = packet_bytes < (int)sizeof terms.packet ? packet_bytes : 0;
    memcpy(terms.packet, packet, terms.packet_bytes);
    strncpy(terms.warning, warning, sizeof terms.warning - 1);
    terms.milliseconds = milliseconds;
}

/* Handles SIGTERM while there is an agent to wait for, unless the program handles or ignores it. */
void renew_notice_handler(void) {
    for (int i = 0, is_ours = owner == getpid(); i < SOCKETS_MAX && is_ours; i++)
        if (sockets[i]) return replace_handler(SIG_DFL, on_notice);
    replace_handler(on_notice, SIG_DFL);
}

/* The caller holds Python's lock, so no two calls overlap. */
void set_awaited_on_notice(int descriptor, int is_awaited) {
    for (int i = 0, is_ours = owner == getpid(); i < SOCKETS_MAX; i++)
        if (!is_ours || sockets[i] == descriptor + 1) sockets[i] = 0;
    owner = getpid();
    for (int i = 0; i < SOCKETS_MAX && is_awaited; i++)
        if (!sockets[i]) {
            sockets[i] = descriptor + 1;
            break;
        }
    renew_notice_handler();
}
