// A tc ingress program that turns a granted client's Delay_Req into its short reply. It cannot sign
// or dither, has only software times, and cannot check a PHC for a jump. See journal/fast-path.md.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>
// libbpf's headers need the kernel's types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "kernel_reply_layout.h"

enum { kEventPort = 319, kDelayReqType = 1, kSequenceIdOffset = 30, kReplyItemOffset = 54 };

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, struct KernelReplyState);
} state SEC(".maps");

struct __attribute__((packed)) Frame {
  struct ethhdr ethernet;
  struct iphdr ip;
  struct udphdr udp;
  __u8 message[kReplySize];
};

/// Item 2 of ptp/wire/README.md.
struct __attribute__((packed)) ReplyItem {
  __u8 has_previous;
  __u8 residence_time;
  __u16 previous_sequence_id;
  __u64 receive_time;
  __u64 previous_transmit_time;
  __u32 generation;
};

static __always_inline struct Frame* get_frame(struct __sk_buff* packet) {
  struct Frame* frame = (void*)(long)packet->data;
  return (void*)(frame + 1) <= (void*)(long)packet->data_end ? frame : 0;
}

static __always_inline void swap_addresses(struct Frame* frame) {
  const struct ethhdr ethernet = frame->ethernet;
  __builtin_memcpy(frame->ethernet.h_dest, ethernet.h_source, ETH_ALEN);
  __builtin_memcpy(frame->ethernet.h_source, ethernet.h_dest, ETH_ALEN);
  const __u32 address = frame->ip.saddr;
  frame->ip.saddr = frame->ip.daddr;
  frame->ip.daddr = address;
  frame->udp.dest = frame->udp.source;
  frame->udp.source = bpf_htons(kEventPort);
  frame->udp.check = 0;
}

SEC("tc")
int send_kernel_reply(struct __sk_buff* packet) {
  const __u32 state_index = 0;
  struct KernelReplyState* shared = bpf_map_lookup_elem(&state, &state_index);
  if (!shared || packet->len != sizeof(struct Frame) || packet->protocol != bpf_htons(ETH_P_IP) ||
      packet->tstamp == 0 || bpf_skb_pull_data(packet, sizeof(struct Frame)) != 0) {
    return TC_ACT_UNSPEC;
  }
  struct Frame* frame = get_frame(packet);
  if (!frame || frame->ip.protocol != IPPROTO_UDP || frame->udp.dest != bpf_htons(kEventPort) ||
      frame->message[0] != kDelayReqType) {
    return TC_ACT_UNSPEC;
  }
  const __u16 sequence_id = *(__u16*)&frame->message[kSequenceIdOffset];
  struct KernelClient* client = &shared->clients[bpf_ntohl(frame->ip.saddr) % kClientCapacity];
  const __u64 now = bpf_ktime_get_ns();
  if (bpf_ntohs(sequence_id) % kRelayRequestPeriod == 0 || client->address != frame->ip.saddr ||
      now >= client->expiry || now >= shared->lease_expiry) {
    return TC_ACT_UNSPEC;
  }
  swap_addresses(frame);
  const __u8* reply = shared->template_index == 0 ? shared->templates[0] : shared->templates[1];
  if (bpf_skb_store_bytes(packet, __builtin_offsetof(struct Frame, message), reply, kReplySize,
                          0) != 0)
    return TC_ACT_SHOT;
  frame = get_frame(packet);
  if (!frame) return TC_ACT_SHOT;
  *(__u16*)&frame->message[kSequenceIdOffset] = sequence_id;
  *(struct ReplyItem*)&frame->message[kReplyItemOffset] = (struct ReplyItem){
      .has_previous = client->raw_transmit_time != 0,
      .previous_sequence_id = client->sequence_id,
      .receive_time = bpf_cpu_to_be64(packet->tstamp + shared->raw_minus_realtime),
      .previous_transmit_time = bpf_cpu_to_be64(client->raw_transmit_time),
      .generation = bpf_htonl(client->generation)};
  client->sequence_id = sequence_id;
  client->raw_transmit_time = now + shared->raw_minus_monotonic;
  return bpf_redirect(packet->ifindex, 0);
}
