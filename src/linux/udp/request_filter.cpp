#include "linux/udp/request_filter.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <net/if.h>

#include <cstring>

#include "core/endpoint_hash.hpp"

// The object file of request_filter.bpf.c.
asm(".pushsection .rodata\n"
    ".balign 8\n"
    "request_filter_start: .incbin \"request_filter.bpf.o\"\n"
    "request_filter_end:\n"
    ".popsection");
extern "C" [[gnu::visibility("hidden")]] const char request_filter_start[], request_filter_end[];

namespace synctree {
namespace {

/// After the filters that an operator gives a priority, and before those that tc numbers itself.
constexpr std::uint32_t kFilterPriority = 31'900;

bpf_tc_hook make_hook(const RuntimeConfig& config) {
  // libbpf would write lines that are not JSON to the log. Its results name the errors too.
  libbpf_set_print(nullptr);
  return {.sz = sizeof(bpf_tc_hook),
          .ifindex = static_cast<int>(if_nametoindex(config.interface_name.c_str())),
          .attach_point = BPF_TC_INGRESS};
}

/// Only one process can bind an endpoint, so no two running daemons share a handle.
bpf_tc_opts make_filter_options(const RuntimeConfig& config) {
  bpf_tc_opts options;
  std::memset(&options, 0, sizeof(options));  // libbpf checks the padding too.
  options.sz = sizeof(options);
  options.handle = static_cast<std::uint32_t>(EndpointHash{}(config.bind_endpoint)) | 1U;
  options.priority = kFilterPriority;
  return options;
}

bpf_object* open_object() {
  libbpf_set_print(nullptr);
  bpf_object* const object = bpf_object__open_mem(
      request_filter_start, static_cast<std::size_t>(request_filter_end - request_filter_start),
      nullptr);
  check_system_call(object == nullptr ? -1 : 0, "cannot open the BPF program");
  return object;
}

}  // namespace

RequestFilter::RequestFilter(const RuntimeConfig& config, std::uint32_t permit_capacity)
    : config_(config), object_(open_object(), bpf_object__close) {
  for (std::uint32_t index = 0; index < config.worker_count; ++index) {
    rings_.emplace_back(check_system_call(
        bpf_map_create(BPF_MAP_TYPE_RINGBUF, "synctree_ring", 0, 0, kRingSize, nullptr),
        "cannot create a BPF map (needs CAP_BPF, outside any user namespace)"));
  }
  const auto get_map = [&](const char* name) {
    return bpf_object__find_map_by_name(object_.get(), name);
  };
  bpf_map__set_max_entries(get_map("permits"), permit_capacity);
  bpf_map__set_max_entries(get_map("leases"), config.worker_count);
  bpf_map__set_max_entries(get_map("rings"), config.worker_count);
  bpf_map__set_inner_map_fd(get_map("rings"), rings_.front().get());
  check_system_call(bpf_object__load(object_.get()),
                    "cannot load the BPF program (needs CAP_BPF and CAP_NET_ADMIN)");
  for (std::uint32_t index = 0; index < config.worker_count; ++index) {
    const int ring = get_ring_map(index);
    check_system_call(bpf_map_update_elem(find_map("rings"), &index, &ring, BPF_ANY),
                      "cannot register a BPF ring");
  }
  if (const int result = attach_program(0); result != -EEXIST)
    check_system_call(result, "cannot attach the BPF program (needs sch_ingress and cls_bpf)");
}

RequestFilter::~RequestFilter() {
  if (is_attached()) remove_request_filter(config_);
}

void RequestFilter::restore_attachment() {
  // This fails while the interface is absent.
  if (!is_attached()) attach_program(BPF_TC_F_REPLACE);
}

int RequestFilter::find_map(const char* name) const {
  return bpf_object__find_map_fd_by_name(object_.get(), name);
}

bool RequestFilter::is_attached() const {
  const bpf_tc_hook hook = make_hook(config_);
  bpf_tc_opts options = make_filter_options(config_);
  return bpf_tc_query(&hook, &options) == 0 && options.prog_id == attached_program_id_;
}

int RequestFilter::attach_program(std::uint32_t flags) {
  bpf_tc_hook hook = make_hook(config_);
  // The queueing discipline is never removed, because other programs may have filters in it.
  if (const int result = bpf_tc_hook_create(&hook); result != 0 && result != -EEXIST) return result;
  bpf_tc_opts options = make_filter_options(config_);
  options.prog_fd = bpf_program__fd(bpf_object__next_program(object_.get(), nullptr));
  options.flags = flags;
  const int result = bpf_tc_attach(&hook, &options);
  if (result == 0) attached_program_id_ = options.prog_id;
  return result;
}

void remove_request_filter(const RuntimeConfig& config) {
  const bpf_tc_hook hook = make_hook(config);
  const bpf_tc_opts options = make_filter_options(config);
  bpf_tc_detach(&hook, &options);
}

}  // namespace synctree
