/* Puts off a worker's death from SIGTERM until its agents let it go. See worker/link/notice.py.

   All happens within the handler, which needs no lock, no memory and no other thread. The thread that it interrupts
   may hold any of those, Python's own lock too, and runs again only if an agent says so. */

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

struct packet {
    char bytes[64];
    int size;
};

static struct {
    struct packet dying, paused;
    char warning[256];
    int milliseconds;
} terms;
static atomic_int owner;                /* a forked child inherits the handler, but is no worker */
static atomic_int sockets[SOCKETS_MAX]; /* each is a descriptor plus one, or 0 */
static atomic_int pausing;              /* likewise, for the agent that is asked first */
static atomic_llong deadline;           /* 0 until the first signal */

static int64_t milliseconds_now(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000LL + now.tv_nsec / 1000000;
}

/* Returns false at the deadline. */
static int await_event(int descriptor, short event) {
    struct pollfd one = {descriptor, event, 0};
    for (int64_t left; (left = deadline - milliseconds_now()) > 0;)
        if (poll(&one, 1, left) > 0) return 1;
    return 0;
}

static int send_paused(int agent, int attached) {
    union {
        struct cmsghdr header;
        char bytes[CMSG_SPACE(sizeof attached)];
    } rights = {.bytes = {0}};
    rights.header.cmsg_len = CMSG_LEN(sizeof attached);
    rights.header.cmsg_level = SOL_SOCKET;
    rights.header.cmsg_type = SCM_RIGHTS;
    memcpy(CMSG_DATA(&rights.header), &attached, sizeof attached);
    struct iovec content = {terms.paused.bytes, terms.paused.size};
    struct msghdr message = {.msg_iov = &content, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
    while (sendmsg(agent, &message, MSG_NOSIGNAL | MSG_DONTWAIT) < 0)
        if (errno != EAGAIN || !await_event(agent, POLLOUT)) return 0;
    return 1;
}

/* Has the kernel send the signal again when the agent hangs up, and at the deadline. Returns whether it will. */
static int expect_signal_again(int answers) {
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGTERM};
    struct itimerspec when = {.it_value = {deadline / 1000, deadline % 1000 * 1000000}};
    int timer; /* The library's own calls would need librt on older systems. */
    if (syscall(SYS_timer_create, CLOCK_MONOTONIC, &event, &timer) ||
        syscall(SYS_timer_settime, timer, TIMER_ABSTIME, &when, NULL) || fcntl(answers, F_SETOWN, getpid()) ||
        fcntl(answers, F_SETSIG, SIGTERM) || fcntl(answers, F_SETFL, O_ASYNC))
        return 0;
    struct pollfd hung_up = {answers, POLLRDHUP, 0};
    if (poll(&hung_up, 1, 0) > 0) raise(SIGTERM); /* It is blocked until the handler returns. */
    return 1;
}

/* Returns whether the program must go on. */
static int pause_for_the_agent(void) {
    int agent = pausing - 1, ends[2];
    if (agent < 0 || socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends)) return 0;
    int is_sent = send_paused(agent, ends[1]);
    close(ends[1]);
    char answer;
    if (is_sent && await_event(ends[0], POLLIN) && recv(ends[0], &answer, 1, MSG_DONTWAIT) == 1 &&
        expect_signal_again(ends[0]))
        return 1;
    close(ends[0]);
    return 0;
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
    for (int64_t left; count && (left = deadline - milliseconds_now()) > 0;) {
        if (poll(agents, count, left) <= 0) continue;
        for (int i = count - 1; i >= 0; i--) {
            int is_over = agents[i].revents & ~POLLOUT;
            if (agents[i].revents == POLLOUT) {
                if (send(agents[i].fd, terms.dying.bytes, terms.dying.size, MSG_NOSIGNAL | MSG_DONTWAIT) >= 0)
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
        int error = errno;
        atomic_compare_exchange_strong(&deadline, &(long long){0}, milliseconds_now() + terms.milliseconds);
        /* The kernel may pick any thread, and the main one must not go on to train or to exit. */
        if (syscall(SYS_gettid) != process) syscall(SYS_tgkill, process, process, number);
        if (pause_for_the_agent()) {
            errno = error;
            return;
        }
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
    struct sigaction found, wanted = {.sa_handler = new, .sa_flags = SA_RESTART};
    if (sigaction(SIGTERM, NULL, &found) == 0 && found.sa_handler == old) sigaction(SIGTERM, &wanted, NULL);
}

static void set_packet(struct packet *packet, const char *bytes, int size) {
    packet->size = size < (int)sizeof packet->bytes ? size : 0;
    memcpy(packet->bytes, bytes, packet->size);
}

void set_notice_terms(const char *dying, int dying_bytes, const char *paused, int paused_bytes, const char *warning,
                      int milliseconds) {
    set_packet(&terms.dying, dying, dying_bytes);
    set_packet(&terms.paused, paused, paused_bytes);
    strncpy(terms.warning, warning, sizeof terms.warning - 1);
    terms.milliseconds = milliseconds;
}

/* Handles SIGTERM while there is an agent to wait for, unless the program handles or ignores it. */
void renew_notice_handler(void) {
    for (int i = 0, is_ours = owner == getpid(); i < SOCKETS_MAX && is_ours; i++)
        if (sockets[i] || pausing) return replace_handler(SIG_DFL, on_notice);
    replace_handler(on_notice, SIG_DFL);
}

/* A forked child that becomes a worker forgets all of its parent's. */
static void become_owner(void) {
    if (owner == getpid()) return;
    for (int i = 0; i < SOCKETS_MAX; i++) sockets[i] = 0;
    pausing = 0;
    deadline = 0;
    owner = getpid();
}

/* The caller of this and the next holds Python's lock, so no two calls overlap. */
void set_awaited_on_notice(int descriptor, int is_awaited) {
    become_owner();
    for (int i = 0; i < SOCKETS_MAX; i++)
        if (sockets[i] == descriptor + 1) sockets[i] = 0;
    for (int i = 0; i < SOCKETS_MAX && is_awaited; i++)
        if (!sockets[i]) {
            sockets[i] = descriptor + 1;
            break;
        }
    renew_notice_handler();
}

void set_pausing_on_notice(int descriptor, int is_pausing) {
    become_owner();
    if (!is_pausing && pausing != descriptor + 1) return;
    pausing = is_pausing ? descriptor + 1 : 0;
    renew_notice_handler();
}

void die_if_noticed(void) {
    if (owner != getpid() || !deadline) return;
    pausing = 0;
    on_notice(SIGTERM);
}
