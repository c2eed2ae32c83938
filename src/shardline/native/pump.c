/* Moves bytes between a socket and memory, through TLS and without the GIL. The socket does not block.
 *
 * OpenSSL sees only memory. Left to use the socket, it would make three system calls for each record of 16 KiB, where
 * this makes two for a slice. A slice is checked as it arrives, while it is in the processor's cache. See rpc/pump.py. */

#include <errno.h>
#include <poll.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

enum { WANT_READ = 2, RELEASE_BUFFERS = 0x10 }; /* OpenSSL's */
enum { TLS_FAILED = 1 << 16, CLOSED }; /* All other errors are the system's. */
enum { RECORD_BYTES = 16 << 10, RECORD_OVERHEAD = 22, SLICE_BYTES = 256 << 10, PARTS_MAX = 64 };

/* A turn goes on only while so many bytes move in each span of its patience, so a slow peer cannot hold the thread. */
enum { BRISK_BYTES = 4 << 20 };

static struct OpenSsl { /* native/openssl.py lists these in the same order. */
    unsigned long (*SSL_clear_mode)(void *, unsigned long);
    int (*SSL_do_handshake)(void *);
    int (*SSL_get_error)(void *, int);
    int (*SSL_pending)(void *);
    int (*SSL_read)(void *, void *, int);
    void (*SSL_set_bio)(void *, void *, void *);
    unsigned long (*SSL_set_mode)(void *, unsigned long);
    int (*SSL_write)(void *, const void *, int);
    long (*BIO_get_mem_data)(void *, char **);
    void *(*BIO_new_mem_buf)(const void *, int);
    int (*BIO_read)(void *, void *, int);
    long (*BIO_set_mem_eof_return)(void *, int);
    void (*ERR_clear_error)(void);
} openssl;

void bind_openssl(const struct OpenSsl *functions) { openssl = *functions; }

typedef struct {
    char *bytes;
    int64_t room;
} Buffer;

/* One end of a connection. An idle one holds no buffer. */
typedef struct {
    int socket;
    int has_pending; /* Bytes have been taken from the socket and not yet read, so polling the socket would miss them. */
    void *session;   /* It is null until TLS begins. */
    void *arrived;   /* The BIO that the session reads. It points into `in`. */
    void *sealed;    /* The BIO that the session writes. Each record moves on to `out` at once. */
    Buffer in, out;
    int64_t sent, filled; /* The socket has yet to take the bytes of `out` between these two. */
    int64_t moved;        /* through the socket, either way */
} Link;

typedef struct {
    struct iovec *unmoved; /* These are used up as the bytes move. None is empty. */
    int64_t left;
    int64_t is_clear; /* The payload goes beside TLS, between two records. */
    /* In receiving, this is told how many bytes are still to come. */
    void (*check)(void *context, int64_t left);
    void *context;
} Flow;

static int64_t smaller(int64_t a, int64_t b) { return a < b ? a : b; }

static int64_t milliseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static int64_t sealed_size(int64_t size) { return size + (size / RECORD_BYTES + 1) * RECORD_OVERHEAD; }

static int make_room(Buffer *buffer, int64_t room) {
    if (room <= buffer->room) return 0;
    char *bytes = realloc(buffer->bytes, room);
    if (!bytes) return ENOMEM;
    *buffer = (Buffer){bytes, room};
    return 0;
}

static void release(Buffer *buffer) {
    free(buffer->bytes);
    *buffer = (Buffer){0};
}

static int64_t held_by(void *bio) {
    char *unused;
    return bio ? openssl.BIO_get_mem_data(bio, &unused) : 0;
}

static int has_pending(const Link *link) {
    return link->session && (openssl.SSL_pending(link->session) || held_by(link->arrived));
}

void end_link(Link *link) { release(&link->in), release(&link->out); }

/* Each call from Python begins and ends with these two. */

static void begin(Link *link) {
    if (link->session) openssl.ERR_clear_error();
}

static int finish(Link *link, int result) {
    if (!held_by(link->arrived)) release(&link->in);
    if (!link->filled) release(&link->out);
    link->has_pending = has_pending(link);
    return result;
}

/* Sending. These return an error, or 0. */

static int collect_records(Link *link) {
    int64_t size = held_by(link->sealed);
    if (make_room(&link->out, link->filled + size)) return ENOMEM;
    if (size) link->filled += openssl.BIO_read(link->sealed, link->out.bytes + link->filled, size);
    return 0;
}

static int seal(Link *link, const char *bytes, int64_t size) {
    int error = make_room(&link->out, link->filled + sealed_size(size));
    for (int64_t done = 0, count; done < size && !error; done += count) {
        count = smaller(size - done, RECORD_BYTES);
        if (!link->session)
            memcpy(link->out.bytes + link->filled, bytes + done, count), link->filled += count;
        else
            error = openssl.SSL_write(link->session, bytes + done, count) == count ? collect_records(link) : TLS_FAILED;
    }
    return error;
}

static int flush(Link *link, int has_more) {
    for (int64_t count; link->sent < link->filled; link->sent += count, link->moved += count) {
        const int flags = MSG_NOSIGNAL | (has_more ? MSG_MORE : 0);
        if ((count = send(link->socket, link->out.bytes + link->sent, link->filled - link->sent, flags)) < 0) return errno;
    }
    return link->sent = link->filled = 0;
}

static void use_up(Flow *flow, int64_t size) {
    flow->left -= size;
    for (int64_t taken; size; size -= taken) {
        struct iovec *part = flow->unmoved;
        taken = smaller(size, part->iov_len);
        part->iov_base = (char *)part->iov_base + taken;
        if (!(part->iov_len -= taken)) ++flow->unmoved;
    }
}

/* The next bytes of a payload, as far as one system call should go. */
static struct msghdr next_parts(const Flow *flow, int64_t most, struct iovec parts[PARTS_MAX]) {
    int64_t count = 0;
    for (most = smaller(flow->left, most); most && count < PARTS_MAX; most -= parts[count++].iov_len)
        parts[count] = (struct iovec){flow->unmoved[count].iov_base, smaller(flow->unmoved[count].iov_len, most)};
    return (struct msghdr){.msg_iov = parts, .msg_iovlen = count};
}

static int send_clear_slice(Link *link, Flow *flow) {
    struct iovec parts[PARTS_MAX];
    const struct msghdr message = next_parts(flow, 2 * SLICE_BYTES, parts);
    int64_t size = sendmsg(link->socket, &message, MSG_NOSIGNAL | (flow->left > 2 * SLICE_BYTES ? MSG_MORE : 0));
    if (size < 0) return errno;
    link->moved += size;
    use_up(flow, size);
    return 0;
}

static int send_a_slice(Link *link, Flow *flow) {
    int error = 0;
    while (!flow->is_clear && flow->left && link->filled < SLICE_BYTES) {
        int64_t size = smaller(flow->unmoved->iov_len, SLICE_BYTES);
        if ((error = seal(link, flow->unmoved->iov_base, size))) return error;
        use_up(flow, size);
    }
    error = flush(link, flow->left > 0);
    return error || !flow->is_clear || !flow->left ? error : send_clear_slice(link, flow);
}

/* Takes all the bytes, and with `has_more` keeps them until the next are sent. After EAGAIN, call it with none until it succeeds. */
int send_bytes(Link *link, const char *bytes, int size, int has_more) {
    begin(link);
    int error = seal(link, bytes, size);
    return finish(link, error || has_more ? error : flush(link, 0));
}

/* Receiving. These return a count of bytes, or an error's negative. */

static int read_socket(Link *link, struct msghdr message) {
    int size = recvmsg(link->socket, &message, 0);
    if (size <= 0) return size ? -errno : -CLOSED;
    link->moved += size;
    return size;
}

static int receive_clear(Link *link, char *into, int most) {
    if (held_by(link->arrived)) return openssl.BIO_read(link->arrived, into, most);
    return read_socket(link, (struct msghdr){.msg_iov = &(struct iovec){into, most}, .msg_iovlen = 1});
}

/* Call this once the session has read all that had arrived. */
static int refill(Link *link, int most) {
    if (make_room(&link->in, most)) return -ENOMEM;
    int size = receive_clear(link, link->in.bytes, most);
    if (size < 0) return size;
    void *arrived = openssl.BIO_new_mem_buf(link->in.bytes, size);
    if (!arrived) return -ENOMEM;
    openssl.BIO_set_mem_eof_return(arrived, -1); /* Its end is not the connection's. */
    openssl.SSL_set_bio(link->session, link->arrived = arrived, link->sealed);
    return size;
}

/* Reads at most one record, so it never takes a clear payload for one. Reads the socket at most once, so a peer that
 * sends only key updates cannot keep the event loop here. Even the last byte that is wanted needs all of its record. */
static int open_record(Link *link, char *into, int most, int64_t wanted) {
    if (!has_pending(link)) {
        int size = refill(link, sealed_size(wanted < RECORD_BYTES ? RECORD_BYTES : wanted));
        if (size < 0) return size;
    }
    int size = openssl.SSL_read(link->session, into, most);
    return size > 0 ? size : openssl.SSL_get_error(link->session, size) == WANT_READ ? 0 : -TLS_FAILED;
}

/* Takes bytes that were read along with the payload's message. */
void take_bytes(Flow *flow, const char *bytes, int size) {
    for (int count; size; bytes += count, size -= count) {
        memcpy(flow->unmoved->iov_base, bytes, count = smaller(size, flow->unmoved->iov_len));
        use_up(flow, count);
    }
}

static int receive_a_slice(Link *link, Flow *flow) {
    struct iovec parts[PARTS_MAX];
    int size;
    do {
        const struct iovec part = {flow->unmoved->iov_base, smaller(flow->unmoved->iov_len, SLICE_BYTES)};
        if (link->session && !flow->is_clear)
            size = open_record(link, part.iov_base, part.iov_len, smaller(flow->left, SLICE_BYTES));
        else if (has_pending(link))
            size = receive_clear(link, part.iov_base, part.iov_len);
        else
            size = read_socket(link, next_parts(flow, SLICE_BYTES, parts));
        if (size > 0) use_up(flow, size);
    } while (size > 0 && flow->left && has_pending(link));
    if (flow->check) flow->check(flow->context, flow->left);
    return size > 0 ? 0 : size ? -size : EAGAIN;
}

int receive_bytes(Link *link, char *into, int most) {
    begin(link);
    int size = link->session ? open_record(link, into, most, most) : receive_clear(link, into, most);
    return finish(link, size ? size : -EAGAIN);
}

/* Goes as far as the bytes that have arrived allow. What it has to say last waits for the caller's first message. */
int shake_hands(Link *link) {
    begin(link);
    int error = held_by(link->arrived) ? 0 : -refill(link, RECORD_BYTES);
    if (error > 0 && error != EAGAIN) return finish(link, error);
    int result = openssl.SSL_do_handshake(link->session);
    if ((error = collect_records(link)) || result == 1) return finish(link, error);
    error = flush(link, 0); /* After a failure this is the alert that explains it. */
    return finish(link, openssl.SSL_get_error(link->session, result) != WANT_READ ? TLS_FAILED : error ? error : EAGAIN);
}

/* On a slow link each packet would wake the thread. OpenSSL may hold a record's bytes of those that are left. */
static int wait_for(short event, const Link *link, const Flow *flow, int wait_ms) {
    const int usual = 1, least = smaller(flow->left - RECORD_BYTES, SLICE_BYTES), is_raised = event == POLLIN && least > usual;
    if (is_raised) setsockopt(link->socket, SOL_SOCKET, SO_RCVLOWAT, &least, sizeof least);
    const int is_ready = poll(&(struct pollfd){link->socket, event, 0}, 1, wait_ms) > 0;
    if (is_raised) setsockopt(link->socket, SOL_SOCKET, SO_RCVLOWAT, &usual, sizeof usual);
    return is_ready || is_raised;
}

static int keep_moving(int (*step)(Link *, Flow *), short event, Link *link, Flow *flow, int patience_ms) {
    int64_t give_up = milliseconds() + patience_ms, brisk = flow->left - BRISK_BYTES;
    while (flow->left || (event == POLLOUT && link->filled)) {
        int error = step(link, flow);
        if (flow->left <= brisk) give_up = milliseconds() + patience_ms, brisk = flow->left - BRISK_BYTES;
        if (!error) continue;
        int64_t wait = give_up - milliseconds();
        if (error != EAGAIN || wait <= 0 || !wait_for(event, link, flow, wait)) return error;
    }
    return 0;
}

/* OpenSSL otherwise frees its buffers after each record, which is what keeps an idle connection small. */
static int take_turn(int (*step)(Link *, Flow *), short event, Link *link, Flow *flow, int patience_ms) {
    begin(link);
    if (link->session) openssl.SSL_clear_mode(link->session, RELEASE_BUFFERS);
    int error = keep_moving(step, event, link, flow, patience_ms);
    if (link->session) openssl.SSL_set_mode(link->session, RELEASE_BUFFERS);
    return finish(link, error);
}

/* These two return 0 once all has moved. */

int pump_in(Link *link, Flow *flow, int patience_ms) { return take_turn(receive_a_slice, POLLIN, link, flow, patience_ms); }

int pump_out(Link *link, Flow *flow, int patience_ms) { return take_turn(send_a_slice, POLLOUT, link, flow, patience_ms); }
