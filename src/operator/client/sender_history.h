#pragma once

#include "ledger/query.h"
#include "operator/format/node_directory.h"

namespace tfb {

// A SenderId in a record is a position in the cluster file of that time. This translates it into
// the directory's id for the same name, so that reports can span changes of that file.
class SenderHistory {
 public:
  static RecordTypeMask get_record_types() {
    return get_type_mask<SenderRegistered, SendersListed>();
  }

  // Call for each record of get_record_types(), in ledger order. Adds former senders to `nodes`.
  void add_record(const IndexedRecord& entry, NodeDirectory& nodes);
  // A sender whose name the ledger lacks is added to `nodes`, with a name like sender#7.
  void translate_ids(IndexedRecord& entry, NodeDirectory& nodes) const;
  SenderId translate_id(SenderId id, std::uint64_t record_index, NodeDirectory& nodes) const;

 private:
  // For each stored id: the record indexes at which its meaning changes, and the directory's id.
  std::map<SenderId, std::map<std::uint64_t, SenderId>> changes_;
};

}  // namespace tfb
