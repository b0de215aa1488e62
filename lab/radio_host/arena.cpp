#include "lab/radio_host/arena.hpp"

#include <sys/mman.h>

#include <array>
#include <cstdlib>
#include <new>

#include "lab/runner/process_plan.hpp"

namespace synctree::lab {
namespace {

constexpr std::size_t kHugePageSize = 2 << 20;
/// A radio with three proven links uses 57 KB.
constexpr std::size_t kArenaSize = 64 << 10;

using ArenaBytes = std::array<std::byte, kArenaSize>;

/// Only the huge pages that hold an arena become resident.
alignas(kHugePageSize) constinit std::array<ArenaBytes, kMaxRadiosPerHost> arena_memory{};
constinit std::size_t arena_count = 0;
constinit thread_local Arena* current_arena = nullptr;

void* allocate_memory(std::size_t size) {
  void* const block = current_arena != nullptr ? current_arena->allocate_block(size) : nullptr;
  return block != nullptr ? block : std::malloc(size);
}

void free_memory(void* block) {
  const std::size_t index =
      (reinterpret_cast<std::uintptr_t>(block) - reinterpret_cast<std::uintptr_t>(&arena_memory)) /
      kArenaSize;
  if (index >= kMaxRadiosPerHost) return std::free(block);
  std::launder(reinterpret_cast<Arena*>(&arena_memory[index]))->free_block(block);
}

}  // namespace

Arena::Scope::Scope(Arena& arena) { current_arena = &arena; }

Arena::Scope::~Scope() { current_arena = nullptr; }

Arena::Arena(std::size_t size)
    : used_end_(reinterpret_cast<const std::byte*>(this + 1)),
      allocator_(size - sizeof(Arena), 0) {}

void Arena::reserve_arenas(std::size_t count) {
  ::madvise(&arena_memory, sizeof arena_memory, MADV_HUGEPAGE);
  ::madvise(&arena_memory, std::min(count, kMaxRadiosPerHost) * kArenaSize, MADV_POPULATE_WRITE);
}

Arena& Arena::create_arena() {
  ArenaBytes& bytes = arena_memory.at(arena_count++);
  return *new (&bytes) Arena(bytes.size());
}

void* Arena::allocate_block(std::size_t size) {
  auto* const block = static_cast<std::byte*>(allocator_.allocate(size));
  if (block != nullptr) used_end_ = std::max<const std::byte*>(used_end_, block + size);
  return block;
}

}  // namespace synctree::lab

// The array forms call these.
void* operator new(std::size_t size) {
  if (void* const block = synctree::lab::allocate_memory(size)) return block;
  throw std::bad_alloc();
}
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return synctree::lab::allocate_memory(size);
}
void operator delete(void* block) noexcept { synctree::lab::free_memory(block); }
void operator delete(void* block, std::size_t /*size*/) noexcept {
  synctree::lab::free_memory(block);
}
