/* Tells a worker's agents of SIGTERM, and puts off its death until they let it go. See worker/link/notice.py.

   All happens within the handler, which needs no lock, no memory and no other thread. The thread that it interrupts
   may hold any of those, Python's own lock too, and runs again only if an agent says so. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SOCKETS_MAX = 256, LAYERS_MAX = 8 };
enum { ANSWER_MILLISECONDS = 1000 }; /* for an agent to say that a commit is under way, if the time is up otherwise */
enum { PROGRESS = '.', GO_ON = '!' }; /* as in agent/notices.py */

struct packet {
    char bytes[64];
    int size;
};

static struct {
    struct packet dying, paused, noticed, tie;
    char warning[256];
    int milliseconds;
} terms;
static atomic_int owner;                /* a forked child inherits the handler, but is no worker */
static atomic_int writers;              /* how many Checkpointers that write are open, with an agent or without */
static atomic_int told[SOCKETS_MAX];    /* each is a descriptor plus one, or 0 */
static atomic_int awaited[SOCKETS_MAX]; /* likewise, for the agents that may not outlive the job */
static atomic_int pausing;              /* likewise, for the agent that is asked first */
static atomic_llong deadline;           /* 0 until the first signal that the program does not handle */
static atomic_int notices;              /* how many signals were passed on to the program's handlers */
static atomic_int telling;              /* how many threads are sending to the descriptors in `told` */
static struct sigaction theirs[LAYERS_MAX];

static int64_t milliseconds_now(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000LL + now.tv_nsec / 1000000;
}

static void allow(int milliseconds) {
    long long later = milliseconds_now() + milliseconds, found = deadline;
    while (found < later && !atomic_compare_exchange_weak(&deadline, &found, later)) continue;
}

/* Returns false at the deadline. */
static int await_event(int descriptor, short event) {
    struct pollfd one = {descriptor, event, 0};
    for (int64_t left; (left = deadline - milliseconds_now()) > 0;)
        if (poll(&one, 1, left) > 0) return 1;
    return 0;
}

static int send_with(int agent, struct packet *packet, int attached) {
    union {
        struct cmsghdr header;
        char bytes[CMSG_SPACE(sizeof attached)];
    } rights = {.bytes = {0}};
    rights.header.cmsg_len = CMSG_LEN(sizeof attached);
    rights.header.cmsg_level = SOL_SOCKET;
    rights.header.cmsg_type = SCM_RIGHTS;
    memcpy(CMSG_DATA(&rights.header), &attached, sizeof attached);
    struct iovec content = {packet->bytes, packet->size};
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
    int is_sent = send_with(agent, &terms.paused, ends[1]);
    close(ends[1]);
    char answer = 0;
    while (is_sent && await_event(ends[0], POLLIN) && recv(ends[0], &answer, 1, MSG_DONTWAIT) == 1 && answer == PROGRESS)
        allow(terms.milliseconds);
    if (answer == GO_ON && expect_signal_again(ends[0])) return 1;
    close(ends[0]);
    return 0;
}

/* Returns a tie on which the process has said that it is exiting, or -1. See runtime/ties.py. */
static int tie_to(int agent) {
    int ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends)) return -1;
    send(ends[0], ".", 1, MSG_NOSIGNAL | MSG_DONTWAIT);
    send_with(agent, &terms.tie, ends[1]);
    close(ends[1]);
    return ends[0];
}

/* Returns whether all agents have hung up in time. Each word of progress on a tie begins that time anew. */
static int tell_agents_and_wait(void) {
    struct pollfd all[2 * SOCKETS_MAX];
    int count = 0;
    allow(ANSWER_MILLISECONDS);
    for (int i = 0; i < SOCKETS_MAX; i++) {
        int descriptor = awaited[i] - 1;
        if (descriptor < 0) continue;
        /* Once the agent has hung up, another thread may close it and give its number to a new connection. */
        int own = fcntl(descriptor, F_DUPFD_CLOEXEC, 3);
        all[count++] = (struct pollfd){own < 0 ? descriptor : own, POLLOUT | POLLRDHUP, 0};
        all[count++] = (struct pollfd){-1, POLLIN, 0}; /* its tie */
    }
    for (int64_t left; count && (left = deadline - milliseconds_now()) > 0;) {
        if (poll(all, count, left) <= 0) continue;
        for (int i = count - 2; i >= 0; i -= 2) {
            struct pollfd *agent = &all[i], *tie = agent + 1;
            int is_over = agent->revents & ~POLLOUT;
            char words[64];
            if (tie->revents && recv(tie->fd, words, sizeof words, MSG_DONTWAIT) > 0)
                allow(terms.milliseconds);
            else if (tie->revents)
                tie->fd = -1;
            if (agent->revents == POLLOUT) {
                if (tie->fd < 0) tie->fd = tie_to(agent->fd);
                if (send(agent->fd, terms.dying.bytes, terms.dying.size, MSG_NOSIGNAL | MSG_DONTWAIT) >= 0)
                    agent->events = POLLRDHUP;
                else
                    is_over = errno != EAGAIN;
            }
            if (is_over) *tie = all[--count], *agent = all[--count];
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

/* Stands before a handler of the program's, and waits for nothing, or that handler might never run. */
static void pass_on(int layer, int number, siginfo_t *info, void *context) {
    if (getpid() == owner) {
        int error = errno;
        notices++;
        telling++;
        for (int i = 0, agent; i < SOCKETS_MAX; i++)
            if ((agent = told[i])) send(agent - 1, terms.noticed.bytes, terms.noticed.size, MSG_NOSIGNAL | MSG_DONTWAIT);
        telling--;
        errno = error;
    }
    if (theirs[layer].sa_flags & SA_SIGINFO)
        theirs[layer].sa_sigaction(number, info, context);
    else
        theirs[layer].sa_handler(number);
}

/* A handler may call the one that it has replaced, so one function before all of them would call itself for ever. */
#define LAYER(n) \
    static void layer_##n(int number, siginfo_t *info, void *context) { pass_on(n, number, info, context); }
LAYER(0) LAYER(1) LAYER(2) LAYER(3) LAYER(4) LAYER(5) LAYER(6) LAYER(7)
static void (*const layers[LAYERS_MAX])(int, siginfo_t *, void *) = {layer_0, layer_1, layer_2, layer_3,
                                                                     layer_4, layer_5, layer_6, layer_7};

/* Another thread may have installed a handler since `found` was read, without Python's lock. That one stays. */
static void replace_handler(const struct sigaction *found, const struct sigaction *wanted) {
    struct sigaction replaced;
    if (wanted->sa_handler == found->sa_handler || sigaction(SIGTERM, wanted, &replaced)) return;
    if (replaced.sa_handler != found->sa_handler) sigaction(SIGTERM, &replaced, NULL);
}

/* The kernel drops a signal that the first process of a PID namespace does not handle. Any other worker that has nobody
   to wait for keeps the default, which also ends a process that is stuck in the kernel. */
static int must_put_off_its_death(void) {
    for (int i = 0; i < SOCKETS_MAX; i++)
        if (awaited[i]) return 1;
    return pausing || (writers && getpid() == 1);
}

/* The caller of this and of all below holds Python's lock, so no two calls overlap. */
void renew_notice_handler(void) {
    int is_ours = owner == getpid(), is_wanted = is_ours && writers;
    struct sigaction found, wanted = {.sa_handler = SIG_DFL, .sa_flags = SA_RESTART};
    if (sigaction(SIGTERM, NULL, &found) || found.sa_handler == SIG_IGN) return;
    if (found.sa_handler == SIG_DFL || found.sa_handler == on_notice) {
        if (is_ours && must_put_off_its_death()) wanted.sa_handler = on_notice;
        return replace_handler(&found, &wanted);
    }
    for (int i = 0; i < LAYERS_MAX; i++)
        if (found.sa_sigaction == layers[i]) return replace_handler(&found, is_wanted ? &found : &theirs[i]);
    for (int i = 0; i < LAYERS_MAX && is_wanted; i++)
        if (!theirs[i].sa_handler || theirs[i].sa_handler == found.sa_handler) {
            theirs[i] = wanted = found;
            wanted.sa_sigaction = layers[i], wanted.sa_flags |= SA_SIGINFO;
            return replace_handler(&found, &wanted);
        }
}

/* They are numbered in the order of `terms`. */
void set_notice_packet(int number, const char *bytes, int size) {
    struct packet *packet = (struct packet *[]){&terms.dying, &terms.paused, &terms.noticed, &terms.tie}[number];
    packet->size = size < (int)sizeof packet->bytes ? size : 0;
    memcpy(packet->bytes, bytes, packet->size);
}

void set_notice_terms(const char *warning, int milliseconds) {
    strncpy(terms.warning, warning, sizeof terms.warning - 1);
    terms.milliseconds = milliseconds;
}

/* A forked child that becomes a worker forgets all of its parent's. */
static void become_owner(void) {
    if (owner == getpid()) return;
    for (int i = 0; i < SOCKETS_MAX; i++) told[i] = awaited[i] = 0;
    writers = pausing = notices = telling = 0;
    deadline = 0;
    owner = getpid();
}

static void set_listed(atomic_int *list, int descriptor, int is_listed) {
    become_owner();
    for (int i = 0; i < SOCKETS_MAX; i++)
        if (list[i] == descriptor + 1) list[i] = 0;
    for (int i = 0; i < SOCKETS_MAX && is_listed; i++)
        if (!list[i]) {
            list[i] = descriptor + 1;
            break;
        }
    renew_notice_handler();
}

void add_writers(int change) {
    become_owner();
    writers += change;
    renew_notice_handler();
}

void set_awaited_on_notice(int descriptor, int is_awaited) { set_listed(awaited, descriptor, is_awaited); }

/* Once this has returned, the caller may close a descriptor that is not told, and give its number to another file. */
void set_told_of_notice(int descriptor, int is_told) {
    set_listed(told, descriptor, is_told);
    while (telling) sched_yield();
}

int count_notices(void) { return owner == getpid() ? notices : 0; }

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
