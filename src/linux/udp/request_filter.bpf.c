// The tc ingress program that moves the Delay_Req of permitted clients to their worker's ring.
// Every other packet continues to the next filter and the IP stack. It never sends.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>
// libbpf's headers need the kernel's types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "request_filter_layout.h"

enum { kDelayReqType = 1, kPtpVersion = 2, kFragmentMask = 0x3FFF };

#define DEFINE_MAPPED_ARRAY(name, value_type) \
  struct {                                    \
    __uint(type, BPF_MAP_TYPE_ARRAY);         \
    __uint(map_flags, BPF_F_MMAPABLE);        \
    __type(key, __u32);                       \
    __type(value, value_type);                \
  } name SEC(".maps")

// The daemon sets the sizes of the maps.
DEFINE_MAPPED_ARRAY(settings, struct FilterSettings);
DEFINE_MAPPED_ARRAY(permits, struct PermitBucket);
DEFINE_MAPPED_ARRAY(leases, struct WorkerLease);

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);
  __uint(key_size, sizeof(__u32));
  __uint(value_size, sizeof(__u32));
} rings SEC(".maps");

struct DatagramStart {
  struct udphdr udp;
  __u8 message_type;
  __u8 version;
};

/// Returns whether the datagram starts as a Delay_Req, and if so sets the ports of `flow`.
static __always_inline int read_ports(const struct DatagramStart* start, union Flow* flow) {
  flow->fields.source_port = start->udp.source;
  flow->fields.destination_port = start->udp.dest;
  return (start->message_type & 0x0F) == kDelayReqType && (start->version & 0x0F) == kPtpVersion;
}

static __always_inline int read_ipv4_flow(struct __sk_buff* packet, union Flow* flow) {
  struct {
    struct iphdr ip;
    struct DatagramStart start;
  } headers = {};
  if (bpf_skb_load_bytes(packet, ETH_HLEN, &headers, sizeof(headers)) != 0 ||
      headers.ip.protocol != IPPROTO_UDP || headers.ip.ihl != sizeof(headers.ip) / 4 ||
      (headers.ip.frag_off & bpf_htons(kFragmentMask)) != 0) {
    return 0;
  }
  const __u32 source[] = {0, 0, bpf_htonl(0xFFFF), headers.ip.saddr};
  const __u32 destination[] = {0, 0, bpf_htonl(0xFFFF), headers.ip.daddr};
  __builtin_memcpy(flow->fields.source_address, source, sizeof(source));
  __builtin_memcpy(flow->fields.destination_address, destination, sizeof(destination));
  return read_ports(&headers.start, flow);
}

static __always_inline int read_ipv6_flow(struct __sk_buff* packet, union Flow* flow) {
  struct {
    struct ipv6hdr ip;
    struct DatagramStart start;
  } headers = {};
  if (bpf_skb_load_bytes(packet, ETH_HLEN, &headers, sizeof(headers)) != 0 ||
      headers.ip.nexthdr != IPPROTO_UDP) {
    return 0;
  }
  __builtin_memcpy(flow->fields.source_address, &headers.ip.saddr,
                   sizeof(flow->fields.source_address));
  __builtin_memcpy(flow->fields.destination_address, &headers.ip.daddr,
                   sizeof(flow->fields.destination_address));
  return read_ports(&headers.start, flow);
}

static __always_inline int read_flow(struct __sk_buff* packet, union Flow* flow) {
  // The hook also sees the frames of the interface's VLANs, and those for other hosts.
  if (packet->vlan_present || packet->pkt_type != PACKET_HOST) return 0;
  if (packet->protocol == bpf_htons(ETH_P_IP)) return read_ipv4_flow(packet, flow);
  return packet->protocol == bpf_htons(ETH_P_IPV6) && read_ipv6_flow(packet, flow);
}

/// Without `volatile`, clang selects between the fields' addresses, which the verifier rejects.
static __always_inline __s64 read_timestamp(const volatile struct __sk_buff* packet,
                                            int is_hardware) {
  const __s64 hardware_ns = packet->hwtstamp;
  const __s64 software_ns = packet->tstamp;
  return is_hardware ? hardware_ns : software_ns;
}

/// Returns `Permit::value` of `flow`, or 0.
static __always_inline __u64 find_permit(const struct FilterSettings* config,
                                         const union Flow* flow) {
  const __u64 hash = hash_flow(config, flow);
  const __u32 bucket_index = select_bucket(config, hash);
  const volatile struct PermitBucket* bucket = bpf_map_lookup_elem(&permits, &bucket_index);
  if (!bucket) return 0;
#pragma unroll
  for (int index = 0; index < kPermitsPerBucket; ++index) {
    const __u64 value = bucket->permits[index].value;
    if ((bucket->permits[index].check ^ value) == hash) return value;
  }
  return 0;
}

SEC("tc")
int synctree_filter(struct __sk_buff* packet) {
  const __u64 frame_size = packet->len;
  union Flow flow __attribute__((aligned(8)));
  if (frame_size < ETH_HLEN || frame_size > kMaxRawFrameSize || !read_flow(packet, &flow))
    return TC_ACT_UNSPEC;
  const __u32 settings_index = 0;
  const struct FilterSettings* config = bpf_map_lookup_elem(&settings, &settings_index);
  if (!config) return TC_ACT_UNSPEC;
  const __u64 permit = find_permit(config, &flow);
  const __u32 worker_index = permit & kWorkerIndexMask;
  const struct WorkerLease* lease = bpf_map_lookup_elem(&leases, &worker_index);
  const __u64 now_ns = bpf_ktime_get_coarse_ns();
  if (!lease || now_ns >= lease->expiry_ns || now_ns >= permit) return TC_ACT_UNSPEC;
  // A driver that resolves timestamps only for a socket stores a kernel address, which is negative.
  const __s64 timestamp_ns = read_timestamp(packet, config->uses_hardware_timestamps);
  void* ring = bpf_map_lookup_elem(&rings, &worker_index);
  if (timestamp_ns <= 0 || !ring) return TC_ACT_UNSPEC;
  struct RequestRecord* record = bpf_ringbuf_reserve(ring, sizeof(*record), 0);
  if (!record) return TC_ACT_UNSPEC;
  if (bpf_skb_load_bytes(packet, 0, record->frame, frame_size) != 0) {
    bpf_ringbuf_discard(record, BPF_RB_NO_WAKEUP);
    return TC_ACT_UNSPEC;
  }
  record->timestamp_ns = timestamp_ns;
  record->frame_size = frame_size;
  record->is_checksum_verified = bpf_csum_level(packet, BPF_CSUM_LEVEL_QUERY) >= 0;
  bpf_ringbuf_submit(record, BPF_RB_NO_WAKEUP);
  return TC_ACT_STOLEN;
}
