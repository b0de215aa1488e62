// The tc ingress program that moves the Delay_Req of permitted clients to their worker's ring.
// Every other packet continues to the next filter and the IP stack. It never sends.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/pkt_cls.h>
// libbpf's headers need the kernel's types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "request_filter_layout.h"

enum { kDelayReqType = 1, kPtpVersion = 2, kFragmentMask = 0x3FFF };
// An unsigned synctree request without items: its size, and the offset and header of its PAD TLV.
enum { kPaddedRequestSize = 368, kPadOffset = 44, kTlvHeaderSize = 4, kPadType = 0x8008 };
enum { kUdpHeaderSize = 8, kIpv6TrailerSize = 2 };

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
  __u32 ports;
  __u16 length;
  __u16 checksum;
  __u8 message_type;
  __u8 version;
};

static __always_inline int is_delay_req(const struct DatagramStart* start) {
  return (start->message_type & 0x0F) == kDelayReqType && (start->version & 0x0F) == kPtpVersion;
}

// These return the `hash_flow` of a Delay_Req, and 0 for any other packet. They store no fields,
// because without CAP_PERFMON, Linux 6.1 rejects many stores of less than 8 bytes to the stack.
static __always_inline __u64 hash_ipv4_request(struct __sk_buff* packet,
                                               const struct FilterSettings* config) {
  struct {
    struct iphdr ip;
    struct DatagramStart start;
  } headers = {};
  if (bpf_skb_load_bytes(packet, ETH_HLEN, &headers, sizeof(headers)) != 0 ||
      headers.ip.protocol != IPPROTO_UDP || headers.ip.ihl != sizeof(headers.ip) / 4 ||
      (headers.ip.frag_off & bpf_htons(kFragmentMask)) != 0 || !is_delay_req(&headers.start)) {
    return 0;
  }
  const __u32 source[] = {0, 0, bpf_htonl(0xFFFF), headers.ip.saddr};
  const __u32 destination[] = {0, 0, bpf_htonl(0xFFFF), headers.ip.daddr};
  return hash_flow(config, source, destination, headers.start.ports);
}

static __always_inline __u64 hash_ipv6_request(struct __sk_buff* packet,
                                               const struct FilterSettings* config) {
  struct {
    struct ipv6hdr ip;
    struct DatagramStart start;
  } headers = {};
  if (bpf_skb_load_bytes(packet, ETH_HLEN, &headers, sizeof(headers)) != 0 ||
      headers.ip.nexthdr != IPPROTO_UDP || !is_delay_req(&headers.start)) {
    return 0;
  }
  return hash_flow(config, headers.ip.saddr.in6_u.u6_addr32, headers.ip.daddr.in6_u.u6_addr32,
                   headers.start.ports);
}

static __always_inline __u64 hash_request(struct __sk_buff* packet,
                                          const struct FilterSettings* config) {
  // The hook also sees the frames of the interface's VLANs, and those for other hosts.
  if (packet->vlan_present || packet->pkt_type != PACKET_HOST) return 0;
  if (packet->protocol == bpf_htons(ETH_P_IP)) return hash_ipv4_request(packet, config);
  return packet->protocol == bpf_htons(ETH_P_IPV6) ? hash_ipv6_request(packet, config) : 0;
}

/// Without `volatile`, clang selects between the fields' addresses, which the verifier rejects.
static __always_inline __s64 read_timestamp(const volatile struct __sk_buff* packet,
                                            int is_hardware) {
  const __s64 hardware_ns = packet->hwtstamp;
  const __s64 software_ns = packet->tstamp;
  return is_hardware ? hardware_ns : software_ns;
}

/// Returns `Permit::value` of the flow with `hash`, or 0.
static __always_inline __u64 find_permit(const struct FilterSettings* config, __u64 hash) {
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

/// Returns whether the frame has only padding after `kShortFrameSize` bytes.
static __always_inline int is_short_request(struct __sk_buff* packet, __u64 frame_size,
                                            int is_checksum_verified) {
  if (frame_size <= kShortFrameSize) return 1;
  const int is_ipv4 = packet->protocol == bpf_htons(ETH_P_IP);
  const __u64 payload_offset =
      ETH_HLEN + (is_ipv4 ? sizeof(struct iphdr) : sizeof(struct ipv6hdr)) + kUdpHeaderSize;
  // A transparent clock may write the two bytes after the message, which the checksum covers.
  const __u64 trailer_size = frame_size - payload_offset - kPaddedRequestSize;
  if (trailer_size > (is_checksum_verified ? kIpv6TrailerSize : 0)) return 0;
  __u64 tlv_start = 0;
  return bpf_skb_load_bytes(packet, payload_offset + kPadOffset, &tlv_start, sizeof(tlv_start)) ==
             0 &&
         bpf_be64_to_cpu(tlv_start) >> 32 ==
             ((__u64)kPadType << 16 | (kPaddedRequestSize - kPadOffset - kTlvHeaderSize));
}

/// `capacity` must be a constant. It is the number of frame bytes in the record.
static __always_inline int submit_record(struct __sk_buff* packet, void* ring, __u64 capacity,
                                         __u64 frame_size, __s64 timestamp_ns,
                                         int is_checksum_verified) {
  struct RequestRecord* record =
      bpf_ringbuf_reserve(ring, __builtin_offsetof(struct RequestRecord, frame) + capacity, 0);
  if (!record) return TC_ACT_UNSPEC;
  __u64 copied_size = frame_size;
  // Otherwise clang checks the bounds of a copy of this register, which the verifier does not
  // follow.
  asm volatile("" : "+r"(copied_size));
  if (copied_size > capacity) copied_size = capacity;
  if (copied_size < ETH_HLEN || bpf_skb_load_bytes(packet, 0, record->frame, copied_size) != 0) {
    bpf_ringbuf_discard(record, BPF_RB_NO_WAKEUP);
    return TC_ACT_UNSPEC;
  }
  record->timestamp_ns = timestamp_ns;
  record->frame_size = frame_size;
  record->is_checksum_verified = is_checksum_verified;
  bpf_ringbuf_submit(record, BPF_RB_NO_WAKEUP);
  return TC_ACT_STOLEN;
}

SEC("tc")
int synctree_filter(struct __sk_buff* packet) {
  const __u64 frame_size = packet->len;
  if (frame_size < ETH_HLEN || frame_size > kMaxRawFrameSize) return TC_ACT_UNSPEC;
  const __u32 settings_index = 0;
  const struct FilterSettings* config = bpf_map_lookup_elem(&settings, &settings_index);
  if (!config) return TC_ACT_UNSPEC;
  const __u64 hash = hash_request(packet, config);
  if (hash == 0) return TC_ACT_UNSPEC;
  const __u64 permit = find_permit(config, hash);
  const __u32 worker_index = permit & kWorkerIndexMask;
  const struct WorkerLease* lease = bpf_map_lookup_elem(&leases, &worker_index);
  const __u64 now_ns = bpf_ktime_get_coarse_ns();
  if (!lease || now_ns >= lease->expiry_ns || now_ns >= permit) return TC_ACT_UNSPEC;
  // A driver that resolves timestamps only for a socket stores a kernel address, which is negative.
  const __s64 timestamp_ns = read_timestamp(packet, config->uses_hardware_timestamps);
  void* ring = bpf_map_lookup_elem(&rings, &worker_index);
  if (timestamp_ns <= 0 || !ring) return TC_ACT_UNSPEC;
  const int is_verified = bpf_csum_level(packet, BPF_CSUM_LEVEL_QUERY) >= 0;
  if (is_short_request(packet, frame_size, is_verified))
    return submit_record(packet, ring, kShortFrameSize, frame_size, timestamp_ns, is_verified);
  return submit_record(packet, ring, kMaxRawFrameSize, frame_size, timestamp_ns, is_verified);
}
