#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/frame_map.h"

namespace tfb {

// A subset of FrameMap, with the same encoding and the same stability of references, whose present
// content can be read later, in slices. Each mutable access first saves the entry for the open
// readers, so only find, at and operator[] give one. Even const methods are not thread-safe.
template <typename Key, typename Value>
class VersionedMap : FrameMap<Value, Key> {
  using Map = FrameMap<Value, Key>;
  using ConstIterator = typename Map::ConstIterator;

 public:
  // Reads the entries that the map has at its construction. It may outlive the map.
  class Reader {
   public:
    explicit Reader(const VersionedMap& map) : map_(&map), remaining_count_(map.size()) {
      map.readers_.push_back(this);
    }
    Reader(const Reader&) = delete;
    Reader& operator=(const Reader&) = delete;
    ~Reader() {
      if (map_ != nullptr) std::erase(map_->readers_, this);
    }

    std::size_t get_remaining_count() const { return remaining_count_; }

    // Calls `visit` with the key and the value of the next `max_count` entries, in ascending order.
    template <typename Visitor>
    void read_entries(std::size_t max_count, const Visitor& visit) {
      ConstIterator live = map_ == nullptr ? ConstIterator() : find_unread_entry();
      for (std::size_t count = 0; count < max_count && remaining_count_ > 0;) {
        const bool has_live = map_ != nullptr && live != map_->end();
        if (has_live && (saved_.empty() || live->first < saved_.begin()->first)) {
          last_key_ = live->first;
          visit(live->first, live->second);
          ++live;
        } else {
          const auto saved = saved_.extract(saved_.begin());
          last_key_ = saved.key();
          if (has_live && live->first == saved.key()) ++live;
          if (!saved.mapped()) continue;
          visit(saved.key(), *saved.mapped());
        }
        ++count;
        --remaining_count_;
      }
    }

   private:
    friend VersionedMap;

    ConstIterator find_unread_entry() const {
      return last_key_ ? map_->upper_bound(*last_key_) : map_->begin();
    }

    void save_entry(const Key& key) {
      if (last_key_ && key <= *last_key_) return;
      const auto [saved, is_new] = saved_.try_emplace(key);
      if (!is_new) return;
      if (const auto entry = map_->find(key); entry != map_->end()) saved->second = entry->second;
    }

    const VersionedMap* map_;  // Null once saved_ has all unread entries.
    std::size_t remaining_count_;
    std::optional<Key> last_key_;
    std::map<Key, std::optional<Value>> saved_;  // Unread. Without a value, the key was absent.
  };

  using Map::contains;
  using Map::empty;
  using Map::size;
  using typename Map::key_type;
  using typename Map::mapped_type;
  using typename Map::value_type;

  VersionedMap() = default;
  VersionedMap(const VersionedMap& other) : Map(other) {}
  VersionedMap(VersionedMap&& other) noexcept { *this = std::move(other); }
  VersionedMap& operator=(const VersionedMap& other) {
    *this = VersionedMap(other);
    return *this;
  }
  VersionedMap& operator=(VersionedMap&& other) noexcept {
    detach_readers();
    other.detach_readers();
    Map::operator=(std::move(other));
    return *this;
  }
  ~VersionedMap() { detach_readers(); }

  ConstIterator begin() const { return Map::begin(); }
  ConstIterator end() const { return Map::end(); }
  ConstIterator lower_bound(const Key& key) const { return Map::lower_bound(key); }
  ConstIterator upper_bound(const Key& key) const { return Map::upper_bound(key); }
  ConstIterator find(const Key& key) const { return Map::find(key); }
  const Value& at(const Key& key) const { return Map::at(key); }

  // Do not change another entry through the result.
  typename Map::MutableIterator find(const Key& key) { return prepare_change(key).find(key); }
  Value& at(const Key& key) { return prepare_change(key).at(key); }
  Value& operator[](const Key& key) { return prepare_change(key)[key]; }
  void insert(ConstIterator /*hint*/, const value_type& entry) {
    prepare_change(entry.first).insert(entry);
  }
  std::size_t erase(const Key& key) { return prepare_change(key).erase(key); }
  ConstIterator erase(ConstIterator entry) { return prepare_change(entry->first).erase(entry); }
  void clear() { *this = {}; }

 private:
  Map& prepare_change(const Key& key) {
    for (Reader* reader : readers_) reader->save_entry(key);
    return *this;
  }

  void detach_readers() {
    for (Reader* reader : std::exchange(readers_, {})) {
      for (auto entry = reader->find_unread_entry(); entry != end(); ++entry)
        reader->saved_.try_emplace(entry->first, entry->second);
      reader->map_ = nullptr;
    }
  }

  mutable std::vector<Reader*> readers_;
};

}  // namespace tfb
