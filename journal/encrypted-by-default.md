# Encrypted by default

**Problem.** Weights crossed the network in clear text unless an operator made certificates. With them, [TLS ran on top of the tags](tls-on-threads.md), needed the system's `libssl.so.3`, and cost 44% of a restore's rate.

## The design

The server greets in clear text, so that other releases can name the mismatch. TLS 1.3 follows, with a certificate that the server's process has just made and that nobody checks. The client proves the token, and the server proves it and signs. Each of those covers the greetings and the session's exported secret (RFC 9266), so a proof is worthless in any other session. That replaced our own key exchange, the tags, the mask on a write key and the client's last frame.

A user's certificates are now only a second lock. Proofs used to be bound to the server's certificate, so whoever shared it could sit in the middle and read a first request. That is gone too.

| Where TLS could come from | What came of it |
|---|---|
| The system's `libssl.so.3` | Slim images and older systems lack it. Debian 12's 3.0 encrypts 2.4 GB/s on a core, since it uses no wide AES instructions. |
| The OpenSSL inside Python's `ssl` | If that is linked statically, C cannot call it. It is also the same old release on most systems. |
| **The OpenSSL inside `cryptography`** | Chosen. It is a dependency already and is loaded anyway, and it encrypts about 8 GB/s on a core. [We had thought](the-pump.md#what-was-tried) that C cannot call it, but its bindings for pyOpenSSL give each function's address. |
| TLS's records made by ourselves, straight from the arena | Not built. It would spare five copies, but no AES-GCM is within C's reach, so it would be cryptography of our own. |

The risk is that those bindings are no public interface. We call only what pyOpenSSL needs too, and a missing function fails at import.

| Ran the tests of links and of TLS | OpenSSL |
|---|---|
| Python 3.11, `cryptography` 51's wheel | 4.1, in the wheel |
| conda's Python 3.13, with conda-forge's `cryptography` 50 | 3.6, shared |
| ... with the wheel of 50.0.0, the oldest that we allow | 4.0, in the wheel |
| Python 3.11 with `_ssl` and `_hashlib` linked statically, and `libssl` and `libcrypto` hidden. The tests that need the `openssl` command were left out. | 4.1, in the wheel |

Smaller choices:
- **OpenSSL sees only memory,** and the pump makes the system calls, for 256 KiB at a time. It takes a whole message or none of it, so a cancelled keepalive no longer leaves half a frame.
- **Progress is counted at the socket.** A record of 16 KiB takes seconds on a starved link, and its peer must not look silent meanwhile.
- **Loopback is encrypted too.** A user who forwards a port would otherwise read everything, and one rule needs no guess.
- **`SHARDLINE_TLS=off` takes only payloads out of TLS,** and only if both ends have it. So there is one handshake, and the tags could go. Checksums still catch damage, but no longer forgery.
- **The certificate is written in DER by hand,** since `cryptography.x509` takes 60 ms to import. The first context costs 3 ms.
- **A connection is replaced after 256 GiB,** since the bindings cannot update a key.
- The bindings cannot limit the size that a stranger claims for its certificates, so that is OpenSSL's 100 KiB in place of our 32. It matters only with `SHARDLINE_TLS`.

## What a byte costs

These are CPU seconds a GB, from single runs of `benchmarks.speed.data_path` with 2 GiB on four cores of a busy machine. They include the workers' copy of 0.23.

| | From a peer | From nodes | A save |
|---|--:|--:|--:|
| Tags, in clear text | 1.31 | 2.38 | 3.49 |
| TLS in their place | 1.49 | 2.32 | 3.87 |
| ... and fragments that arrive in place | | 2.06 | |
| `off` | 1.03 | 1.63 | 3.14 |
| ... and fragments that arrive in place | | 1.44 | |

**Fragments arrive in place.** The pump scatters each data fragment's cells straight into the window, and their trailers aside, so a restore from healthy nodes decodes nothing and needs no buffer. The tags had stood in the way of that. If a node fails or lags, its request is ended, what has arrived is copied out, and the decoder goes on as before.

Of the two ends' 1.2 s for an encrypted GB, the cipher takes 0.24, and OpenSSL's copies and its work for each record about 0.3 more than the plain way has.

| Tried with `benchmarks.speed.link`, twice each | The receiver | The sender |
|---|---|---|
| As it is | 0.54, 0.52 | 0.62, 0.59 |
| Prefetching the next record's bytes: all in order / four pages in turn / each page's head | | 0.64, 0.63 / 0.63, 0.63 / 0.59, 0.60 |
| Prefetching where it lands | 0.52, 0.51 | |
| Slices of 64 / 128 / 512 KiB | 0.54, 0.55 / 0.54, 0.56 / 0.52, 0.58 | 0.61, 0.62 / 0.59, 0.61 / 0.60, 0.62 |

None was kept. OpenSSL no longer frees its buffers after each record of a payload, which the profile had put at 3%, but that did not show beyond the noise either.

## What a handshake costs

On those busy cores, with 4,096 clients at once, a handshake and a first call cost the server 1.3 ms where they cost 0.75. TLS itself takes 0.43 ms there and 0.67 at the client. P-256 for the certificate or for the exchange was no cheaper. A later call costs what it did. While all shake hands at once, the server takes 55 to 61 kB for each, where it took 11.
On the quiet machine below, the server's 0.65 ms became 1.03. So 4,096 hosts cost a leader 1.6 s more for each connection that all of them make, which is one more reason for them to call through their groups.

## On a quiet machine

These are single runs on one AMD EPYC with 32 cores, from a trial with the numbers below as switches. "Before" is 0cc60e66, with tags and in clear text.

| 6 GiB in memory, with CUBIC: GB/s (CPU seconds a GB) | From a peer | From nodes |
|---|--:|--:|
| Raw TCP, with 8 streams | 12.3 (0.71) | |
| Before | 6.5 (1.51) | 3.5 (2.03) |
| TLS, with 8 streams | 5.3 (2.21) | 4.0 (2.80) |
| ... with 16 extents at once | 7.0 (2.49) | |
| `off`, with 8 streams | 7.9 (1.16) | 3.9 (1.73) |
| ... with 16 extents at once | 8.4 (1.43) | |

TLS costs each end 0.55 s a GB on this processor, and 0.25 on the busy machine's Xeon. A stream moves what one core can seal or open, so **more streams buy the rate back,** though not the CPU. A host now has 16 slots and asks its peers over up to 14 streams. It gets that many only while its requests end quickly, so a slow link has as few as before.

| Milliseconds, for 4 GB on two hosts | Each try |
|---|---|
| A snapshot until it is held: before | 640, 710, 648, 673, 671 |
| ... TLS, with 8 pieces at once | 718, 723, 685, 809, 717 |
| ... **with 16,** and with 16 threads for the checksums, which gained little and were not kept | 668, 669, 630, 652, 655 |
| A cold restore from nodes, in place, with 5 slots for pairs as before | 1,712, 1,691, 1,728 |
| ... **with 8,** which take less memory than 5 with their buffers did | 1,441, 1,423, 1,413 |
| ... with 12, and 12 reads at once | 1,305, 1,405, 1,350 |
| Plain reads of as many bytes | 910, 840 |

Arriving in place gained no time by itself. It freed the memory for more slots, and those did. A restore that must decode can now take 16 extents' memory where it took 10.

A snapshot's 650 ms are 150 until it is planned, 90 for its checksums, and 400 on the link. The floor of 200 would need the first two to overlap with the third, which was not built.

A first commit took 2,053 ms, where plain writes of its bytes and parity take 1,445. The upload began at 140 ms, the first section was written at 307, and the disk then took 3.5 GB/s, [as before](fewer-requests.md#why-plain-writes-are-faster-than-a-commit). Nothing was changed for it. The second commit took 8.9 s, as this kind of machine's disk makes it.

## The last run

This is one run of d7bcaa42, on another machine of that kind.

- From a peer, 7.5 GB/s came encrypted and 8.5 in clear text. Raw TCP now has 16 streams too, and moved 21.6, so the clear rate is 0.40 of it. With 8 streams each it had been 0.64. More streams hardly help the clear way, and we did not find what holds it near 8.5. That limit is also why the encrypted rate has 0.88 of it.
- A byte from nodes cost 2.79 CPU seconds a GB encrypted, and 1.78 in clear text. So the CPU is not halved. By default it has grown by over a third on this processor.
- Snapshots were held after 715, 669, 693, 682 and 667 ms, which is about the time before encryption.
- A first commit took 2,072 ms, beside plain writes that were quicker than in the trial, which makes 0.57.
- Cold restores took 1,765, 1,870 and 1,327 ms, and plain reads 849. The median shows no gain, where the trial had 1,423. They followed commits of 7 to 11 s, so the disk may still have been slow, but we did not check that.

## Eight streams again

Sixteen streams were chosen on loopback, and cost the main job where the links are the limit. `python -m benchmarks.speed.dense_restore --mib 1024` restores over links of 400 Mbit/s. These are the shares of the links that it filled, in two sittings of three alternating runs on a quiet machine.

| | Shares | Median |
|---|---|--:|
| 8150225a | 0.64, 0.85, 0.82, 0.60, 0.82, 0.86 | 0.82 |
| 16 streams, beside that | 0.61, 0.75, 0.69, 0.61, 0.55, 0.62 | 0.62 |
| 16 streams | 0.65, 0.65, 0.67, 0.72, 0.66, 0.70 | 0.67 |
| 8 streams, beside that | 0.77, 0.63, 0.85, 0.61, 0.84, 0.83 | 0.80 |

Another 18 restores with 16 streams had 0.59 to 0.83, and a median of 0.65. The spread is wide, but whole runs also took 15% less CPU with eight. So hosts ask and mirror over eight again, and the limit on pairs is back with its test. The table of the trial above has the rates with eight streams, and the last run's are with 16. An encrypted restore from a peer then has 0.67 of the clear rate, which misses the 0.8.
