// One replica's ledger. docs/reference/ledger.md describes the files and the recovery rules.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>

#include "base/time.h"
#include "ledger/query.h"
#include "ledger/scrubber.h"

namespace tfb {

// Sends a query to another replica and blocks for a bounded time. Returns nullopt if the replica is
// unreachable, and a page without records if it cannot answer yet.
using LedgerPeer = std::function<std::optional<LedgerPage>(const LedgerQuery&)>;

struct LedgerOptions {
  std::filesystem::path data_directory;  // The files are in its subdirectory `ledger`.
  std::vector<LedgerPeer> peers;
  std::uint64_t segment_record_count = 1 << 19;
  Duration write_period = 50ms;
  Duration sync_period = 500ms;
  // A gap stops holding back the durable count after this long without progress. The shorter
  // timeout applies if every peer answered. The gap is still reported, and copying goes on.
  Duration absent_gap_timeout = 1s;
  Duration unreachable_gap_timeout = 10s;
  ScrubOptions scrub;
};

// Since the start of the process.
struct ScrubCounters {
  std::uint64_t pass_count = 0;
  std::uint64_t damaged_segment_count = 0;  // Also those that a query or a write found.
};

// Writes, syncs, scrubs and copies on its own threads. All methods are thread-safe, and only the
// constructor, the destructor and read_page wait for the disk.
class Ledger {
 public:
  // Cuts off a torn tail. Throws if the directory is unusable or has an unknown format version.
  explicit Ledger(LedgerOptions options);
  // Writes and syncs the queued records.
  ~Ledger();

  // See ReplicaOutput::append_to_ledger.
  void append_records(std::uint64_t first_record_index, std::span<const LedgerRecord> records);
  // The records that the replica's stored log yields. If they end below the ledger's start, the
  // archive may be of another history, and no record counts as archived once others follow.
  void set_own_record_count(std::uint64_t record_count);
  // For the survivor of a forced recovery: no peer is asked about the records before the next
  // append.
  void trust_stored_records();
  // For Replica::set_durable_record_count. One atomic load; it never decreases.
  std::uint64_t get_durable_record_count() const;
  // The records that are stored without a gap. Those after a gap can be of an abandoned history.
  std::uint64_t get_contiguous_record_count() const;
  LedgerState get_state() const;
  ScrubCounters get_scrub_counters() const;
  LedgerPage read_page(const LedgerQuery& query);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
