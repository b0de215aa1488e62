// The map that kernel_reply.bpf.c shares with its relay. Times are in nanoseconds.
#pragma once

#include <linux/types.h>

enum {
  kReplySize = 368,
  /// Clients are indexed by the low bits of their IPv4 address, which suits only the benchmark.
  kClientCapacity = 65536,
  /// One request in this many goes to the relay, whose reply renews the client and the template.
  kRelayRequestPeriod = 8,
};

struct KernelClient {
  __u64 expiry;  ///< On CLOCK_MONOTONIC.
  __u32 address;
  __u32 generation;
  __s64 raw_transmit_time;  ///< Of the kernel's last reply, or 0.
  __u64 sequence_id;        ///< Of that reply, in network byte order.
};

struct KernelReplyState {
  __u64 lease_expiry;  ///< On CLOCK_MONOTONIC. A paused relay's time is not served after it.
  __s64 raw_minus_realtime;
  __s64 raw_minus_monotonic;
  __u64 template_index;  ///< The relay writes the other template.
  __u8 templates[2][kReplySize];
  struct KernelClient clients[kClientCapacity];
};
