// The maps that request_filter.bpf.c shares with the daemon. Times are those of CLOCK_MONOTONIC in
// the initial time namespace.
#pragma once

#include <linux/types.h>

enum {
  /// The largest UDP payload that the filter takes.
  kMaxRawRequestSize = 376,
  /// With the Ethernet, IPv6 and UDP headers.
  kMaxRawFrameSize = 14 + 40 + 8 + kMaxRawRequestSize,
};

/// The fields of a packet, in network byte order. An IPv4 address is IPv4-mapped.
struct PermitKey {
  __u8 source_address[16];
  __u8 destination_address[16];
  __u16 source_port;
  __u16 destination_port;
};

/// Lets a client's requests skip the IP stack, after one of them has passed it.
struct Permit {
  __u64 expiry_ns;
  __u32 worker_index;
  __u32 generation;  ///< The permit is void unless this equals `WorkerLease::generation`.
};

/// One cache line for each worker, which renews it at every poll.
struct WorkerLease {
  __u64 expiry_ns;
  __u32 generation;
  __u32 uses_hardware_timestamps;
  __u8 padding[48];
};

struct RequestRecord {
  __s64 timestamp_ns;  ///< Since the epoch of the PHC or of CLOCK_REALTIME.
  __u32 frame_size;
  __u32 is_checksum_verified;
  __u8 frame[kMaxRawFrameSize];
};
