# The fast path

A relay core served about as many clients as chronyd, and 87% of an exchange was the kernel's UDP path. All figures are
`run`, over veth with software timestamps, on a 32-vCPU Xeon virtual machine (1.25 MiB of L2 a core) with Linux 7.3.

## The filter

| Question | Options | Choice |
|---|---|---|
| How requests skip IP input | An `AF_PACKET` ring (`raw_requests`) still pays for IP input, because the UDP socket drops its copy last. XDP has receive timestamps in five drivers. A tc program sees every driver's | tc |
| How it is attached | A tcx link ends with its process, but needs Linux 6.6, and Debian 12 has 6.1. Using both doubles the code, and the test machine would run only the newer one | `cls_bpf` everywhere, with a lease of 0.9 s that each poll renews |
| How the firewall applies | One sequenceId in 17 through UDP took 7.5 s at 16 Hz, and a minute at 2 Hz | A permit of 1.5 to 1.85 s from a request that came through UDP |
| Who gets a permit | Any sender of a request would let a flood fill the table, and let forged plaintext past an IPsec policy | Only an address to which the UDP socket has recently sent a plain frame |
| What a full ring does | Dropping is cheaper, but loses requests in a stall of 40 ms | The request takes the UDP socket |
| `raw_frames = false` in an old file | It could mean "never", but it is also what 0.7.0 did by default | Ignored; `fast_path = false` is the switch |

- The default excludes loopback addresses and interfaces. They have no remote clients, and the lab and most system tests run
  there, in the host's namespace. `fast_path = true` lifts that, so tests can run on the loopback of their own namespace.
- A second daemon with the same configuration would have replaced the first one's filter, and removed it when its bind
  failed. So a start replaces a filter only once it holds the ports.
- BPF reads the host's monotonic clock. In a time namespace that is ahead, permits would have lasted for its offset.
- A frame that a full queue dropped used to turn the ring off for 1 s, which doubles the cost of a server that may be at
  90%. It is now 4 ms. veth stamps such a frame, so its identifier is recorded as used before the counter restarts.

Wrong guesses: the verifier rejected `hardware ? skb->hwtstamp : skb->tstamp`, which clang turns into a computed offset. It
accepted a read of padding on the stack as root, and rejected it with only `CAP_BPF` and `CAP_NET_ADMIN`.
