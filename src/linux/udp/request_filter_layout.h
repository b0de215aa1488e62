// The maps that request_filter.bpf.c shares with the daemon. Times are those of CLOCK_MONOTONIC in
// the initial time namespace.
#pragma once

#include <linux/types.h>

enum {
  /// The largest UDP payload that the filter takes.
  kMaxRawRequestSize = 376,
  /// With the Ethernet, IPv6 and UDP headers.
  kMaxRawFrameSize = 14 + 40 + 8 + kMaxRawRequestSize,
  /// A record of this many frame bytes holds a standard request, or one of synctree up to the
  /// value of its PAD TLV.
  kShortFrameSize = 112,
  kFlowWordCount = 9,
  kPermitsPerBucket = 4,
  /// The bits of `Permit::value` that hold the worker's index.
  kWorkerIndexMask = 0xFF,
};

struct FilterSettings {
  __u64 hash_key[kFlowWordCount];  ///< Random and secret.
  __u32 bucket_count;
  __u32 uses_hardware_timestamps;
};

/// Lets the requests of a flow skip the IP stack, after one of them has passed it. It needs no
/// lock: the words of two different writes match no flow.
struct Permit {
  __u64 check;  ///< The flow's hash, XOR `value`.
  __u64 value;  ///< The expiry in nanoseconds, rounded down to make space for the worker's index.
};

/// One cache line.
struct PermitBucket {
  struct Permit permits[kPermitsPerBucket];
};

/// One cache line for each worker, which renews it at every poll.
struct WorkerLease {
  __u64 expiry_ns;
  __u8 padding[56];
};

/// A short record ends after `kShortFrameSize` bytes of `frame`. The others count as zeros.
struct RequestRecord {
  __s64 timestamp_ns;  ///< Since the epoch of the PHC or of CLOCK_REALTIME.
  __u32 frame_size;
  __u32 is_checksum_verified;
  __u8 frame[kMaxRawFrameSize];
};

/// A multilinear hash of a packet's addresses, with four words each, and of the word of its two
/// ports. All are in network byte order, and an IPv4 address is IPv4-mapped. For a random key, two
/// given flows collide with a probability below 2^-32.
static inline __attribute__((always_inline)) __u64 hash_flow(const struct FilterSettings* settings,
                                                             const __u32* source,
                                                             const __u32* destination,
                                                             __u32 ports) {
  const __u64* key = settings->hash_key;
  return key[0] * source[0] + key[1] * source[1] + key[2] * source[2] + key[3] * source[3] +
         key[4] * destination[0] + key[5] * destination[1] + key[6] * destination[2] +
         key[7] * destination[3] + key[8] * ports;
}

/// The hash is mixed first, because a linear function of consecutive addresses can cluster.
static inline __attribute__((always_inline)) __u32 select_bucket(
    const struct FilterSettings* settings, __u64 hash) {
  const __u64 mixed_hash = (hash ^ hash >> 32U) * 0x9E3779B97F4A7C15ULL;
  return (__u32)((mixed_hash >> 32U) * settings->bucket_count >> 32U);
}
