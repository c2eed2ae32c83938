/* Moves many TLS records in one call, so that a thread does not queue for the GIL after every 16 KiB. */

#include <poll.h>
#include <stdint.h>
#include <sys/socket.h>
#include <time.h>

enum { WANT_READ = 2, WANT_WRITE = 3, CALL_BYTES_MAX = 1 << 30 };

static int64_t milliseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

/* `move` is OpenSSL's SSL_read or SSL_write, and `why` is its SSL_get_error.
 *
 * Returns how many bytes have moved. If that is fewer than `size`, `*error` says why. The socket does not block, and
 * the call waits for it only during its first `patience_ms`, so a slow peer cannot hold the thread. */
int64_t move_records(int (*move)(void *, void *, int), int (*why)(void *, int), void *session, int socket, char *bytes,
                     int64_t size, int patience_ms, int *error) {
    int64_t done = 0, give_up = milliseconds() + patience_ms;
    while (done < size) {
        int count = move(session, bytes + done, size - done < CALL_BYTES_MAX ? size - done : CALL_BYTES_MAX);
        if (count > 0) {
            done += count;
            continue;
        }
        *error = why(session, count);
        if (*error != WANT_READ && *error != WANT_WRITE) {
            shutdown(socket, SHUT_RD); /* The socket then polls as readable, so nobody waits on a failed session. */
            break;
        }
        struct pollfd ready = {socket, *error == WANT_READ ? POLLIN : POLLOUT, 0};
        int64_t left = give_up - milliseconds();
        if (left <= 0 || poll(&ready, 1, left) <= 0) break;
        *error = 0;
    }
    return done;
}
