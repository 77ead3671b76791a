# Transport: identity, limits and frame size

## Identity

A node must be removable by publishing a roster, and Raft peers are dialled through proxies whose addresses match no certificate.
A certificate authority would have needed revocation lists and host names on top of the roster, which already lists every member. So certificates are
self-signed, the roster pins their hashes, and the server looks the caller up again on each call. The cost is roster size: 682 KB for 6,000 sites.
`nareva init` wrote those 6,000 sites in 150 regions in 4.1 s, and one process loaded 1,400 of their configurations in 1.5 s, sharing one parsed roster.

## Message limits

A manifest needs megabytes, but a site must not make a server buffer that much. grpc-java has one inbound limit for each server. A stream tracer could
throw once a caller exceeds its own limit, but that relies on undocumented behaviour, and was not built. Instead each role has its own limit, and
servers with a large one refuse sites before reading a message.

## Frame size

grpc-java has no option for HTTP/2's 16 KiB frames. A Netty handler that sends a second SETTINGS frame raises them to 256 KiB.
A throwaway program uploaded 16 MiB in 256 KiB messages over loopback and BoringSSL, with client and server in one JVM (SerialGC). The figures are CPU
milliseconds for one upload, both ends together, averaged over 128 uploads after 3 GiB of warm-up. Runs alternated.

| Frames | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 16 KiB | 56.6 | 53.4 | 55.3 |
| 256 KiB | 42.2 | 52.0 | 40.7 |

The gain was 3 to 26%, so the handler stays. Only uploads were measured. In a JVM's first GiB both sizes cost 164 to 195 ms: warm-up matters more than frames.

All figures are from a shared 32-core AMD EPYC at a load average of 67 to 85, so they are rough.
