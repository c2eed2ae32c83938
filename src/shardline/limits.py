"""The sizes and waits that more than one role relies on, each with its reason."""

KIB, MIB = 1 << 10, 1 << 20

# Part of the stored format: changing any needs a new format version.
BLOCK_BYTES = 64 * KIB
"""The unit of checksums, striping and reading. Small, so that reading a few tensors reads little else."""
SECTION_BYTES = 32 * MIB
"""The unit of coding and of transfers, small enough to hold in memory. A segment is one section or several."""
SECTION_BLOCKS = SECTION_BYTES // BLOCK_BYTES
SEGMENT_SECTIONS_MAX = 64
"""A segment is the unit of placement, and a file on each of its nodes. At 2 GiB, a save of 5 TB is 25,600 files."""

SEGMENTS_AT_ONCE = 10
"""How many segments a host streams side by side. It cuts even a small share into that many, to use many nodes."""
PIECE_BYTES_MIN = 1 * MIB
"""A replicated shard is cut no finer than this among its holders: every piece is work for every reader."""
SMALL_COPY_BYTES = 16 * KIB
"""If several ranks hold a smaller box than this, the lowest of them uploads it. Larger boxes are spread over them."""
EXTENT_BYTES = SECTION_BYTES
"""The most that a restore fetches in one go: any blocks of one section, adjacent or not."""
EXTENT_BLOCKS = EXTENT_BYTES // BLOCK_BYTES
assert SECTION_BYTES % BLOCK_BYTES == 0

RESERVED_BYTES = 4 * MIB
"""What a node keeps free of fragments, so that a full disk can still take the record copies that free it."""

DIP_MARGIN = 1.25
"""Arenas leave so many times a trainer's dip free, since a step takes its memory faster than they can give way."""
ARENAS = 3
"""Each rank has one for the newest held snapshot, one for a snapshot that is being uploaded, and one for the next."""

BULK_BYTES = 512 * KIB
"""From this size on, moving or checking bytes is worth a thread."""

DIMENSIONS_MAX = 32
WORLD_SIZE_MAX = 1 << 20
GROUP_RANKS = 256
"""In a larger launch, the hosts of each so many ranks call the coordinator through one of them."""
BATCH_REQUESTS_MAX = 256
LAUNCH_CHARACTERS_MAX = 256
MESSAGE_BYTES_MAX = 256 * MIB
JOB_REQUEST_BYTES_MAX = 32 * MIB
"""The largest thing that a job sends is a host's layout, compressed."""

NOTICE_SECONDS = 25.0
"""How long an exit waits with no commit under way. Kubernetes, Slurm and torchrun all kill after 30 s by default."""
LEAVING_SECONDS = 3.0
"""How long `close` waits for a folder or a bucket to show that the job has ended. Its agents may not outlive it."""
RETRY_SECONDS = 0.1
CONTROL_SECONDS = 3.0
"""The silence after which a small request is sent elsewhere. Such requests are all safe to repeat."""
HEARTBEAT_VALID_SECONDS_MAX = 120.0
"""The longest that a coordinator counts a host after its last heartbeat."""
RELAY_SECONDS_MAX = 60.0
"""The longest that a standby waits for the leader on behalf of a client."""

# Each group of waits below ends with the order that they must keep.

WORKER_HEARTBEAT_SECONDS = 1.0
RETURN_SECONDS = 2 * WORKER_HEARTBEAT_SECONDS
"""Without a memory folder only its workers have a dead agent's parts, and they need this long to find another."""
SILENT_WORKER_SECONDS = 3.0
"""A worker that has sent no heartbeat for this long no longer counts as alive."""
assert 2 * WORKER_HEARTBEAT_SECONDS < SILENT_WORKER_SECONDS

FALLBACK_SECONDS = 2.0
"""After this silence a host's partner uploads in its place. If the host was only slow, its part is sent twice."""
SILENT_MIRROR_SECONDS = 5.0
"""A snapshot gets the outcome "staged" once a host that should mirror it has been silent for this long."""
LOST_HOST_SECONDS = 10.0
"""A host that says nothing for this long is taken to be lost, so that nobody waits longer for its upload."""
assert FALLBACK_SECONDS < SILENT_MIRROR_SECONDS < LOST_HOST_SECONDS

VANISHED_SECONDS = 60.0
"""A launch whose hosts have all been silent for this long has vanished."""
PIN_SECONDS = 600.0
"""How long a silent reader keeps its checkpoint, unless a server is told otherwise."""

# These two count only while the store is serving (coordinator/launch/patience.py).
SILENT_HOLDER_SECONDS = 60.0
"""A restart goes on without a held snapshot once all holders of some part have been silent for this long."""
RESCUE_PATIENCE_SECONDS = 300.0
"""It does so too once holders that show signs of life have got no further for this long."""
SNAPSHOT_KEPT_SECONDS = 600.0
"""The least that an agent keeps a dead job's snapshot while the store refuses its key or its version."""
assert LOST_HOST_SECONDS < SILENT_HOLDER_SECONDS < RESCUE_PATIENCE_SECONDS < SNAPSHOT_KEPT_SECONDS

WARM_ANSWER_SECONDS = 0.25
"""What a restore waits at most to hear whether a host that is lost has a warm cache."""
PEER_KEEPALIVE_SECONDS = 0.5
"""How often an agent tells the hosts that wait for its blocks that it is alive."""
SILENT_PEER_SECONDS_MIN = 2.0
"""The least silence after which a restore goes around a peer."""
assert 2 * PEER_KEEPALIVE_SECONDS < SILENT_PEER_SECONDS_MIN

NODE_HEARTBEAT_SECONDS_MAX = 1.5
SILENT_NODE_SECONDS = 4.0
"""When coordinators compare their connections, each counts only the nodes that it has heard within this time."""
assert 2 * NODE_HEARTBEAT_SECONDS_MAX < SILENT_NODE_SECONDS

NODE_POLL_SECONDS = 0.5
LATE_NODE_SECONDS = 1.0
"""Saves avoid a node that keeps taking this long to answer a poll, since after `CONTROL_SECONDS` it counts as down."""
LEADER_CUT_OFF_SECONDS = 5.0
"""A leader that has heard no node for this long stops serving."""
REPAIR_GRACE_SECONDS = 15.0
"""A node that is down for less is probably restarting, and its fragments are not rebuilt unless all margin is gone."""
assert NODE_POLL_SECONDS < LATE_NODE_SECONDS < CONTROL_SECONDS < LEADER_CUT_OFF_SECONDS < REPAIR_GRACE_SECONDS

QUEUED_SECONDS = 2.0
"""How often a node tells those who wait for their turn that it is alive."""
SILENT_READ_SECONDS = 3.0
"""After this silence from a node, a reader asks another one as well."""
DISK_SLOW_SECONDS = 5.0
"""A disk that has kept one call waiting this long is avoided, where other disks can take its place."""
DISK_HUNG_SECONDS = 20.0
"""A disk that has finished none of its calls for this long is given up. That may fail a save, so it is generous."""
TRANSFER_SECONDS = 30.0
"""The silence that ends a transfer. It is generous, since stragglers are routed around long before."""
assert min(CONTROL_SECONDS, SILENT_READ_SECONDS) > QUEUED_SECONDS
assert DISK_SLOW_SECONDS < DISK_HUNG_SECONDS < TRANSFER_SECONDS
