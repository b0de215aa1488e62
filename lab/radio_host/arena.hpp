// Contiguous memory for all objects of one radio, so that one pass loads them into the cache.
// A program that links this replaces `operator new`. See journal/live-cpu.md.
#pragma once

#include <boost/interprocess/mem_algo/rbtree_best_fit.hpp>
#include <boost/interprocess/sync/mutex_family.hpp>
#include <cstddef>
#include <span>

namespace synctree::lab {

/// Not thread-safe. It allocates from the bytes that follow it, and is never destroyed.
class alignas(std::max_align_t) Arena {
 public:
  /// Makes `operator new` on this thread allocate from `arena`, or from malloc if that is full.
  class Scope {
   public:
    explicit Scope(Arena& arena);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();
  };

  /// Makes the memory of the first `count` arenas resident, on huge pages.
  static void reserve_arenas(std::size_t count);
  /// Throws `std::out_of_range` after `kMaxRadiosPerHost` calls.
  [[nodiscard]] static Arena& create_arena();

  /// Returns null if no free block has `size` bytes.
  [[nodiscard]] void* allocate_block(std::size_t size);
  void free_block(void* block) { allocator_.deallocate(block); }

  /// Covers every block that was ever allocated.
  [[nodiscard]] std::span<const std::byte> get_used_bytes() const {
    return {reinterpret_cast<const std::byte*>(this), used_end_};
  }

 private:
  explicit Arena(std::size_t size);

  const std::byte* used_end_;
  /// Last, because it manages the memory that starts at its own address.
  alignas(std::max_align_t) boost::interprocess::rbtree_best_fit<
      boost::interprocess::null_mutex_family, void*, alignof(std::max_align_t)> allocator_;
};

}  // namespace synctree::lab
