#pragma once

#include "protocol/registration.h"

namespace tfb {

// A job with a retire_after offers frames only within a lease, which the log renews. A leader
// counts retire_after from a later time than the job does, so the offers end before the retirement
// unless the rates of their clocks differ by a quarter.
class OfferLease {
 public:
  explicit OfferLease(Duration retire_after) : retire_after_(retire_after) {}

  // Returns true if get_token has changed, and must be reported.
  bool advance_time(TimePoint now) {
    if (now < get_next_deadline()) return false;
    token_ = std::chrono::floor<LeaseToken>(now.time_since_epoch());
    return true;
  }
  TimePoint get_next_deadline() const {
    if (retire_after_ == 0s) return kNever;
    return token_ ? TimePoint(*token_) + retire_after_ / 8 : kLongAgo;
  }
  std::optional<LeaseToken> get_token() const { return token_; }
  TimePoint get_offer_deadline(std::optional<LeaseToken> committed_token) const {
    if (retire_after_ == 0s) return kNever;
    return committed_token ? TimePoint(*committed_token) + retire_after_ * 3 / 4 : kLongAgo;
  }

 private:
  Duration retire_after_;
  std::optional<LeaseToken> token_;
};

}  // namespace tfb
