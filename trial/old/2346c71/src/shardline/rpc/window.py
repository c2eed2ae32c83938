"""Keeps the senders on a link that loses packets from sending much more at once than the link can carry.

Several transfers share a link, and each sender's TCP keeps its own packets in flight. Together they can overflow a
short queue without a pause. The transfers then stand still in timeouts, and polls and heartbeats are lost for seconds.
"""

import socket
import struct
import time

PACKET_BYTES_MAX = 8960
"""What fits in a jumbo frame. TCP keeps several packets in flight, so larger ones overflow a short queue anyway."""
_WINDOW_BYTES_MIN, _WINDOW_BYTES_MAX = 2 * PACKET_BYTES_MAX, 1 << 30
"""With room for only one packet, a sender would wait for the receiver's delayed acknowledgements."""
_QUEUE_SECONDS = 0.01
_MEASURE_SECONDS = 0.015
_PATH = struct.Struct("148xI72xI")  # in tcp_info: the least round trip in microseconds, and the packets out of order


class ReceiveWindow:
    """Limits the TCP window while one payload arrives, but only on a connection that has lost or reordered packets.

    The window holds what arrives in two round trips and `_QUEUE_SECONDS`. If it was the window that held the transfer
    back, that is more than before, so it opens again on a link that has become faster.
    """

    def __init__(self, sock: socket.socket) -> None:
        self._socket = sock
        self._since, self._size = time.monotonic(), 0

    def note(self, size: int) -> None:
        """Call this whenever bytes have arrived."""
        self._size += size
        if (seconds := time.monotonic() - self._since) < _MEASURE_SECONDS:
            return
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _PATH.size)
        microseconds, out_of_order = _PATH.unpack(info.ljust(_PATH.size, b"\0"))  # it is shorter before Linux 5.4
        if seconds < (two_round_trips := 2 * microseconds / 1e6):
            return  # a distant sender's bytes come in bursts, and the gap between two would look like a slow link
        if out_of_order:
            window = int(self._size / seconds * (two_round_trips + _QUEUE_SECONDS))
            window = min(max(window, _WINDOW_BYTES_MIN), _WINDOW_BYTES_MAX)
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, window)
        self._since, self._size = self._since + seconds, 0
