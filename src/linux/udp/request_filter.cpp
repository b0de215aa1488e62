#include "linux/udp/request_filter.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <net/if.h>
#include <sys/random.h>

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
/// With 30,000 clients, 3% of them find their bucket full. Those use UDP more often.
constexpr std::uint32_t kBucketsPerWorker = 16'384;
static_assert(kMaxWorkerCount <= kWorkerIndexMask);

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

FilterSettings make_settings(const RuntimeConfig& config) {
  FilterSettings settings{
      .bucket_count = config.worker_count * kBucketsPerWorker,
      .uses_hardware_timestamps = config.timestamp_mode == TimestampMode::kHardware ? 1U : 0U};
  check_system_call(::getrandom(settings.hash_key, sizeof(settings.hash_key), 0), "getrandom");
  return settings;
}

std::vector<FileDescriptor> create_rings(std::uint32_t count) {
  std::vector<FileDescriptor> rings(count);
  for (FileDescriptor& ring : rings) {
    ring = FileDescriptor(
        check_system_call(bpf_map_create(BPF_MAP_TYPE_RINGBUF, "synctree_ring", 0, 0,
                                         RequestFilter::kRingSize, nullptr),
                          "cannot create a BPF map (needs CAP_BPF, outside any user namespace)"));
  }
  return rings;
}

}  // namespace

RequestFilter::RequestFilter(const RuntimeConfig& config)
    : config_(config),
      settings_(make_settings(config)),
      rings_(create_rings(config.worker_count)),
      object_(load_program()),
      permits_(find_map("permits"), settings_.bucket_count * sizeof(PermitBucket)),
      leases_(find_map("leases"), config.worker_count * sizeof(WorkerLease)) {
  SharedMapping(find_map("settings"), sizeof(settings_)).get_value<FilterSettings>() = settings_;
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

RequestFilter::BpfObject RequestFilter::load_program() const {
  libbpf_set_print(nullptr);
  const auto size = static_cast<std::size_t>(request_filter_end - request_filter_start);
  BpfObject object(bpf_object__open_mem(request_filter_start, size, nullptr), bpf_object__close);
  check_system_call(object ? 0 : -1, "cannot open the BPF program");
  const auto get_map = [&](const char* name) {
    return bpf_object__find_map_by_name(object.get(), name);
  };
  bpf_map__set_max_entries(get_map("settings"), 1);
  bpf_map__set_max_entries(get_map("permits"), settings_.bucket_count);
  bpf_map__set_max_entries(get_map("leases"), config_.worker_count);
  bpf_map__set_max_entries(get_map("rings"), config_.worker_count);
  bpf_map__set_inner_map_fd(get_map("rings"), rings_.front().get());
  check_system_call(bpf_object__load(object.get()),
                    "cannot load the BPF program (needs CAP_BPF and CAP_NET_ADMIN)");
  return object;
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
