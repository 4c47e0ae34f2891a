#pragma once

#include "ledger/query.h"
#include "operator/format/node_directory.h"

namespace tfb {

// The ReceiverId of a job that has left passes to another name. This translates the id in a record
// into the directory's id for the name that it had then.
class ReceiverHistory {
 public:
  // Call for each ReceiverRegistered, in ledger order. Adds former receivers to `nodes`.
  void add_record(const IndexedRecord& entry, NodeDirectory& nodes);
  void translate_ids(IndexedRecord& entry) const;

 private:
  // For each stored id: the record indexes at which its meaning changes, and the directory's id.
  std::map<ReceiverId, std::map<std::uint64_t, ReceiverId>> changes_;
};

}  // namespace tfb
