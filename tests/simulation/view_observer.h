#pragma once

#include "base/codec.h"
#include "receiver/view_assembler.h"

namespace tfb::simulation {

// Shows the checks each view that a receiver gets, whether it comes whole or in parts.
class ViewObserver {
 public:
  // Returns nullptr unless `message` completes a view. That is valid until the next call.
  const ReceiverView* observe_message(ByteView message) {
    message_ = decode<ReceiverMessage>(message).value();
    auto* part = std::get_if<ViewPart>(&message_);
    if (part == nullptr) return std::get_if<ReceiverView>(&message_);
    const bool is_complete = part->is_complete;
    const ReceiverView* view = assembler_.add_part(std::move(*part));
    return is_complete ? view : nullptr;
  }

 private:
  ReceiverMessage message_;
  ViewAssembler assembler_{{}};
};

}  // namespace tfb::simulation
