#pragma once

#include <array>
#include <bit>
#include <iterator>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/prefetch.h"
#include "protocol/ids.h"

namespace tfb {

// A subset of std::map<FrameKey, Value>, with the same encoding and the same stability of
// iterators. It is a small tree of pages, each of which points to the blocks of 1,024 consecutive
// frame ids, so a lookup takes few dependent loads. Even const methods are not thread-safe.
// With AttemptId as Key, it has the attempts, which are consecutive in a frame group.
template <typename Value, typename Key = FrameKey>
class FrameMap {
 public:
  // NOLINTBEGIN(readability-identifier-naming): the standard library's names.
  using key_type = Key;
  using mapped_type = Value;
  using value_type = std::pair<Key, Value>;

 private:
  static constexpr unsigned kBlockSize = 16;
  static constexpr unsigned kPageSize = 1024;
  static constexpr std::size_t kMaxSpareBlockCount = 32;

  using Block = std::array<value_type, kBlockSize>;
  struct Page {
    bool contains_index(unsigned index) const {
      return (used_bits[index / kBlockSize] & get_bit(index)) != 0;
    }
    value_type& get_entry(unsigned index) const {
      return (*blocks[index / kBlockSize])[index % kBlockSize];
    }

    unsigned block_count = 0;  // Never 0 in pages_.
    std::array<std::uint16_t, kPageSize / kBlockSize> used_bits{};
    std::array<std::unique_ptr<Block>, kPageSize / kBlockSize> blocks;  // Null without used_bits.
  };
  using Pages = std::map<Key, Page>;  // By get_page_key.
  using PageIterator = typename Pages::iterator;

  template <typename Entry>
  struct Iterator {
    using iterator_category = std::bidirectional_iterator_tag;
    using value_type = std::remove_const_t<Entry>;
    using difference_type = std::ptrdiff_t;
    using pointer = Entry*;
    using reference = Entry&;
    // NOLINTEND(readability-identifier-naming)

    Entry& operator*() const { return page->second.get_entry(index); }
    Entry* operator->() const { return &**this; }
    template <typename OtherEntry>
    bool operator==(const Iterator<OtherEntry>& other) const {
      return page == other.page && index == other.index;
    }
    Iterator& operator++() { return *this = map->template find_next<Entry>(page, index + 1); }
    Iterator operator++(int) { return std::exchange(*this, std::next(*this)); }
    Iterator& operator--() { return *this = map->template find_previous<Entry>(page, index); }
    Iterator operator--(int) { return std::exchange(*this, std::prev(*this)); }

    const FrameMap* map = nullptr;
    PageIterator page;
    unsigned index = 0;
  };

 public:
  using MutableIterator = Iterator<value_type>;
  using ConstIterator = Iterator<const value_type>;

  FrameMap() = default;
  FrameMap(const FrameMap& other) {
    for (const value_type& entry : other) insert(entry);
  }
  FrameMap(FrameMap&& other) noexcept { swap(other); }
  FrameMap& operator=(FrameMap other) noexcept {
    swap(other);
    return *this;
  }
  ~FrameMap() = default;

  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  void clear() { *this = {}; }

  MutableIterator begin() { return find_next<value_type>(pages_.begin(), 0); }
  ConstIterator begin() const { return find_next<const value_type>(pages_.begin(), 0); }
  MutableIterator end() { return {this, pages_.end()}; }
  ConstIterator end() const { return {this, pages_.end()}; }
  auto rbegin() const { return std::reverse_iterator(end()); }

  MutableIterator find(Key key) { return find_entry<value_type>(key); }
  ConstIterator find(Key key) const { return find_entry<const value_type>(key); }
  bool contains(Key key) const { return find(key) != end(); }
  Value& at(Key key) { return get_value(key); }
  const Value& at(Key key) const { return get_value(key); }

  ConstIterator lower_bound(Key key) const { return find_bound(key, get_index(key)); }
  ConstIterator upper_bound(Key key) const { return find_bound(key, get_index(key) + 1); }

  // Starts to load the entry of `key`, if there is one.
  void prefetch_entry(Key key) const {
    if (const auto entry = find(key); entry != end()) prefetch_object(*entry);
  }

  Value& operator[](Key key) {
    if (!is_cached(key)) cached_page_ = pages_.try_emplace(pages_.end(), get_page_key(key));
    Page& page = (*cached_page_)->second;
    const unsigned index = get_index(key);
    if (!page.contains_index(index)) {
      if (page.used_bits[index / kBlockSize] == 0) {
        page.blocks[index / kBlockSize] = take_spare_block();
        ++page.block_count;
      }
      page.used_bits[index / kBlockSize] |= get_bit(index);
      ++size_;
      page.get_entry(index) = {key, Value{}};
    }
    return page.get_entry(index).second;
  }

  void insert(const value_type& entry) {
    if (!contains(entry.first)) (*this)[entry.first] = entry.second;
  }
  void insert(MutableIterator /*hint*/, const value_type& entry) { insert(entry); }

  template <typename Entry>
  Iterator<Entry> erase(Iterator<Entry> entry) {
    const Iterator<Entry> next = std::next(entry);
    remove_entry({this, entry.page, entry.index});
    return next;
  }

  std::size_t erase(Key key) {
    const MutableIterator entry = find(key);
    if (entry == end()) return 0;
    remove_entry(entry);
    return 1;
  }

  // Removes the entry of `key`, if there is one, and returns its value.
  std::optional<Value> take_value(Key key) {
    const MutableIterator entry = find(key);
    if (entry == end()) return std::nullopt;
    std::optional<Value> value = std::move(entry->second);
    remove_entry(entry);
    return value;
  }

 private:
  static FrameKey get_page_key(FrameKey key) { return {key.run_id, key.frame_id / kPageSize}; }
  static AttemptId get_page_key(AttemptId id) { return AttemptId{to_integer(id) / kPageSize}; }
  static unsigned get_index(FrameKey key) { return key.frame_id % kPageSize; }
  static unsigned get_index(AttemptId id) { return to_integer(id) % kPageSize; }
  static std::uint16_t get_bit(unsigned index) { return 1U << index % kBlockSize; }

  void swap(FrameMap& other) noexcept {
    pages_.swap(other.pages_);
    std::swap(size_, other.size_);
    std::swap(cached_page_, other.cached_page_);
  }

  bool is_cached(Key key) const {
    return cached_page_ && (*cached_page_)->first == get_page_key(key);
  }

  template <typename Entry>
  Iterator<Entry> find_entry(Key key) const {
    if (!is_cached(key)) {
      const auto page = pages_.find(get_page_key(key));
      if (page == pages_.end()) return {this, page};
      cached_page_ = page;
    }
    if (!(*cached_page_)->second.contains_index(get_index(key))) return {this, pages_.end()};
    return {this, *cached_page_, get_index(key)};
  }

  Value& get_value(Key key) const {
    const MutableIterator entry = find_entry<value_type>(key);
    check_invariant(entry.page != pages_.end(), "the FrameMap contains the key");
    return entry->second;
  }

  // Returns the first entry from `index` of `page` on.
  template <typename Entry>
  Iterator<Entry> find_next(PageIterator page, unsigned index) const {
    for (; page != pages_.end(); ++page, index = 0) {
      for (; index < kPageSize; index += kBlockSize - index % kBlockSize) {
        const unsigned bits = page->second.used_bits[index / kBlockSize] >> index % kBlockSize;
        if (bits != 0) return {this, page, index + static_cast<unsigned>(std::countr_zero(bits))};
      }
    }
    return {this, page};
  }

  // Returns the last entry before `index` of `page`. There must be one.
  template <typename Entry>
  Iterator<Entry> find_previous(PageIterator page, unsigned index) const {
    while (true) {
      if (index == 0) {
        --page;
        index = kPageSize;
      }
      if (page->second.contains_index(--index)) return {this, page, index};
      if (page->second.used_bits[index / kBlockSize] == 0) index -= index % kBlockSize;
    }
  }

  ConstIterator find_bound(Key key, unsigned index) const {
    const auto page = pages_.lower_bound(get_page_key(key));
    const bool is_own_page = page != pages_.end() && page->first == get_page_key(key);
    return find_next<const value_type>(page, is_own_page ? index : 0);
  }

  std::unique_ptr<Block> take_spare_block() {
    if (spare_blocks_.empty()) return std::make_unique<Block>();
    std::unique_ptr<Block> block = std::move(spare_blocks_.back());
    spare_blocks_.pop_back();
    return block;
  }

  void remove_entry(MutableIterator entry) {
    --size_;
    Page& page = entry.page->second;
    const unsigned block_index = entry.index / kBlockSize;
    if ((page.used_bits[block_index] ^= get_bit(entry.index)) != 0) return;
    std::unique_ptr<Block> block = std::move(page.blocks[block_index]);
    if (spare_blocks_.size() < kMaxSpareBlockCount) spare_blocks_.push_back(std::move(block));
    if (--page.block_count > 0) return;
    cached_page_.reset();
    pages_.erase(entry.page);
  }

  mutable Pages pages_;  // Mutable, so that both kinds of Iterator can hold a PageIterator.
  std::size_t size_ = 0;
  mutable std::optional<PageIterator> cached_page_;
  // Freeing a block would load the allocator's data around it, which has left the cache.
  std::vector<std::unique_ptr<Block>> spare_blocks_;
};

}  // namespace tfb
