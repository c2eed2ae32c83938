/* Moves a payload between a socket and memory in one call, without the GIL, and checks each slice that arrives while it
 * is in the processor's cache. The socket does not block. See rpc/pump.py. */

#include <errno.h>
#include <poll.h>
#include <stdint.h>
#include <sys/socket.h>
#include <time.h>

enum { WANT_READ = 2, WANT_WRITE = 3 }; /* OpenSSL's */
enum { SLICE_BYTES = 256 << 10, PARTS_MAX = 64 };

/* A turn goes on only while so many bytes move in each span of its patience, so a slow peer cannot hold the thread. */
enum { BRISK_BYTES = 4 << 20 };

typedef struct {
    int (*move)(void *session, void *bytes, int size); /* SSL_read or SSL_write */
    int (*why)(void *session, int result);             /* SSL_get_error */
    void *session;
} Tls;

typedef struct {
    struct iovec *unmoved; /* These are used up as the bytes move. None is empty. */
    int64_t left;
    /* In receiving, this is told how many bytes are still to come. */
    void (*check)(void *context, int64_t left);
    void *context;
} Flow;

typedef int64_t Step(Flow *flow, int socket, const Tls *tls, int *error);

static int64_t smaller(int64_t a, int64_t b) { return a < b ? a : b; }

static int64_t milliseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void use_up(struct iovec **parts, int64_t size) {
    for (int64_t taken; size; size -= taken) {
        struct iovec *part = *parts;
        taken = smaller(size, part->iov_len);
        part->iov_base = (char *)part->iov_base + taken;
        if (!(part->iov_len -= taken)) ++*parts;
    }
}

/* Returns how many bytes have moved through TLS. If that is fewer than `size`, `*error` says why. */
int move_records(int socket, const Tls *tls, int *error, char *bytes, int size) {
    int done = 0, count = 0;
    while (done < size && (count = tls->move(tls->session, bytes + done, size - done)) > 0) done += count;
    if (done < size && (*error = tls->why(tls->session, count)) != WANT_READ && *error != WANT_WRITE)
        shutdown(socket, SHUT_RD); /* The socket then polls as readable, so nobody waits on a failed session. */
    return done;
}

static int64_t send_a_slice(Flow *flow, int socket, const Tls *tls, int *error) {
    struct iovec parts[PARTS_MAX] = {0};
    int64_t most = smaller(flow->left, 2 * SLICE_BYTES), size = 0, count = 0, sent;
    for (; size < most && count < PARTS_MAX; size += parts[count++].iov_len)
        parts[count] = (struct iovec){flow->unmoved[count].iov_base, smaller(flow->unmoved[count].iov_len, most - size)};
    const struct msghdr message = {.msg_iov = parts, .msg_iovlen = count};
    if (tls)
        sent = move_records(socket, tls, error, parts->iov_base, parts->iov_len);
    else if ((sent = sendmsg(socket, &message, MSG_NOSIGNAL | (size < flow->left ? MSG_MORE : 0))) < 0)
        *error = errno, sent = 0;
    use_up(&flow->unmoved, sent);
    flow->left -= sent;
    return sent;
}

/* The next bytes are in their place. */
void note_arrival(Flow *flow, int64_t size) {
    use_up(&flow->unmoved, size);
    flow->left -= size;
    if (flow->check) flow->check(flow->context, flow->left);
}

static int64_t receive_a_slice(Flow *flow, int socket, const Tls *tls, int *error) {
    int64_t size = smaller(flow->unmoved->iov_len, SLICE_BYTES);
    if (tls)
        size = move_records(socket, tls, error, flow->unmoved->iov_base, size);
    else if ((size = recv(socket, flow->unmoved->iov_base, size, 0)) <= 0)
        *error = size ? errno : ECONNRESET, size = 0;
    if (size) note_arrival(flow, size);
    return size;
}

static void take_turn(Step *step, short event, int socket, const Tls *tls, int *error, Flow *flow, int patience_ms) {
    int64_t give_up = milliseconds() + patience_ms, moved = 0;
    while (flow->left) {
        *error = 0;
        if ((moved += step(flow, socket, tls, error)) >= BRISK_BYTES) give_up = milliseconds() + patience_ms, moved = 0;
        if (!*error) continue;
        if (tls ? *error != WANT_READ && *error != WANT_WRITE : *error != EAGAIN) return;
        struct pollfd ready = {socket, !tls ? event : *error == WANT_READ ? POLLIN : POLLOUT, 0};
        int64_t wait = give_up - milliseconds();
        if (wait <= 0 || poll(&ready, 1, wait) <= 0) return;
    }
}

/* If bytes are left after one of these two, `*error` says why. It is OpenSSL's with `tls`, and otherwise the system's. */

void pump_in(int socket, const Tls *tls, int *error, Flow *flow, int patience_ms) {
    take_turn(receive_a_slice, POLLIN, socket, tls, error, flow, patience_ms);
}

void pump_out(int socket, const Tls *tls, int *error, Flow *flow, int patience_ms) {
    take_turn(send_a_slice, POLLOUT, socket, tls, error, flow, patience_ms);
}
