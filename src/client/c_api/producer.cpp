#include <stdexcept>
#include <unordered_map>

#include "base/time.h"
#include "client/c_api/error_conversion.h"
#include "tfb/piece_producer.h"

using tfb::call_with_status;
using tfb::convert_availability;

namespace tfb {

// Owns a list of tfb_held_piece and their segments.
struct ConvertedPieces {
  explicit ConvertedPieces(const std::vector<HeldPiece>& held_pieces) {
    for (const auto& [id, held_segments] : held_pieces) {
      std::vector<tfb_segment>& segments = segment_lists.emplace_back();
      for (const auto& [offset_bytes, size_bytes] : held_segments) {
        segments.push_back({offset_bytes, size_bytes});
      }
      pieces.push_back({{id.run_id, id.frame_id, id.tag}, segments.data(), segments.size()});
    }
  }

  std::vector<std::vector<tfb_segment>> segment_lists;
  std::vector<tfb_held_piece> pieces;
};

}  // namespace tfb

struct tfb_producer {
  tfb::PieceProducer producer;
  std::unordered_map<const uint8_t*, tfb::PieceLoan> loans;
  std::vector<tfb::Segment> segments;  // Reused, so that publishing does not allocate.
  std::optional<tfb::ConvertedPieces> held_pieces;

  tfb::PieceLoan take_loan(const uint8_t* payload) {
    const auto loan = loans.extract(payload);
    if (!loan) throw std::invalid_argument("payload is not the address of an unpublished loan");
    return std::move(loan.mapped());
  }
};

namespace {

tfb::PieceId convert_id(const tfb_piece_id* id) { return {id->run_id, id->frame_id, id->tag}; }
tfb_piece_id convert_id(tfb::PieceId id) { return {id.run_id, id.frame_id, id.tag}; }

tfb_status convert_result(tfb::PublishResult result) {
  return result == tfb::PublishResult::kQueued ? TFB_OK : TFB_OVERFLOW;
}

tfb_status publish_piece(tfb_producer* producer, const tfb_piece_id* id,
                         std::span<const tfb_segment> segments, std::optional<uint64_t> checksum) {
  return call_with_status([&] {
    producer->segments.clear();
    for (const auto& [offset_bytes, size_bytes] : segments) {
      producer->segments.push_back({offset_bytes, size_bytes});
    }
    return convert_result(
        producer->producer.publish_piece(convert_id(id), producer->segments, checksum));
  });
}

tfb_status publish_loan(tfb_producer* producer, const tfb_piece_id* id, const uint8_t* payload,
                        size_t size_bytes, std::optional<uint64_t> checksum) {
  return call_with_status([&] {
    tfb::PieceLoan loan = producer->take_loan(payload);
    loan.shrink_payload(size_bytes);
    return convert_result(
        producer->producer.publish_loan(convert_id(id), std::move(loan), checksum));
  });
}

}  // namespace

tfb_status tfb_open_producer(const char* data_directory, int64_t timeout_ns,
                             tfb_producer** producer) {
  return call_with_status([&] {
    *producer = new tfb_producer{tfb::PieceProducer(data_directory, tfb::Duration(timeout_ns))};
    return TFB_OK;
  });
}

void tfb_close_producer(tfb_producer* producer) { delete producer; }

uint8_t* tfb_get_producer_region(const tfb_producer* producer, size_t* size_bytes) {
  *size_bytes = producer->producer.get_region().size();
  return producer->producer.get_region().data();
}

tfb_status tfb_prefault_producer_region(tfb_producer* producer) {
  return call_with_status([&] {
    producer->producer.prefault_region();
    return TFB_OK;
  });
}

tfb_status tfb_visit_held_pieces(const tfb_producer* producer, tfb_held_piece_visitor visit,
                                 void* context) {
  return call_with_status([&] {
    const tfb::ConvertedPieces converted(producer->producer.get_held_pieces());
    for (const tfb_held_piece& piece : converted.pieces) {
      visit(context, &piece.id, piece.segments, piece.segment_count);
    }
    return TFB_OK;
  });
}

tfb_status tfb_get_held_pieces(tfb_producer* producer, const tfb_held_piece** pieces,
                               size_t* piece_count) {
  return call_with_status([&] {
    const auto& converted = producer->held_pieces.emplace(producer->producer.get_held_pieces());
    *pieces = converted.pieces.data();
    *piece_count = converted.pieces.size();
    return TFB_OK;
  });
}

tfb_status tfb_publish_piece(tfb_producer* producer, const tfb_piece_id* id,
                             const tfb_segment* segments, size_t segment_count) {
  return publish_piece(producer, id, {segments, segment_count}, std::nullopt);
}

tfb_status tfb_publish_piece_with_checksum(tfb_producer* producer, const tfb_piece_id* id,
                                           const tfb_segment* segments, size_t segment_count,
                                           uint64_t checksum) {
  return publish_piece(producer, id, {segments, segment_count}, checksum);
}

tfb_status tfb_loan_buffer(tfb_producer* producer, size_t size_bytes, uint8_t** payload) {
  return call_with_status([&] {
    auto loan = producer->producer.loan_buffer(size_bytes);
    if (!loan) return TFB_UNAVAILABLE;
    *payload = loan->get_payload().data();
    producer->loans.emplace(*payload, std::move(*loan));
    return TFB_OK;
  });
}

tfb_status tfb_publish_loan(tfb_producer* producer, const tfb_piece_id* id, const uint8_t* payload,
                            size_t size_bytes) {
  return publish_loan(producer, id, payload, size_bytes, std::nullopt);
}

tfb_status tfb_publish_loan_with_checksum(tfb_producer* producer, const tfb_piece_id* id,
                                          const uint8_t* payload, size_t size_bytes,
                                          uint64_t checksum) {
  return publish_loan(producer, id, payload, size_bytes, checksum);
}

uint64_t tfb_compute_piece_checksum(const uint8_t* payload, size_t size_bytes) {
  return tfb::compute_piece_checksum({payload, size_bytes});
}

tfb_status tfb_cancel_loan(tfb_producer* producer, const uint8_t* payload) {
  return call_with_status([&] {
    producer->take_loan(payload);
    return TFB_OK;
  });
}

tfb_status tfb_skip_frame(tfb_producer* producer, const tfb_piece_id* id) {
  return call_with_status(
      [&] { return convert_result(producer->producer.skip_frame(convert_id(id))); });
}

tfb_status tfb_report_overflow(tfb_producer* producer, const tfb_piece_id* id) {
  return call_with_status(
      [&] { return convert_result(producer->producer.report_overflow(convert_id(id))); });
}

tfb_status tfb_finish_run(tfb_producer* producer, uint64_t run_id, uint64_t last_frame_id) {
  return call_with_status([&] {
    producer->producer.finish_run(run_id, last_frame_id);
    return TFB_OK;
  });
}

tfb_status tfb_poll_event(tfb_producer* producer, tfb_piece_event* event) {
  return call_with_status([&] {
    const auto polled = producer->producer.poll_event();
    if (!polled) return TFB_UNAVAILABLE;
    *event = {convert_id(polled->id), polled->kind == tfb::PieceEvent::Kind::kReleased,
              static_cast<uint32_t>(polled->outcome)};
    return TFB_OK;
  });
}

tfb_status tfb_wait_for_events(tfb_producer* producer, int64_t timeout_ns) {
  return call_with_status([&] {
    return convert_availability(producer->producer.wait_for_events(tfb::Duration(timeout_ns)));
  });
}

tfb_status tfb_prepare_to_wait(tfb_producer* producer) {
  return call_with_status(
      [&] { return convert_availability(producer->producer.prepare_to_wait()); });
}

tfb_status tfb_check_sender_running(const tfb_producer* producer) {
  return call_with_status(
      [&] { return convert_availability(producer->producer.is_sender_running()); });
}

int tfb_get_producer_descriptor(const tfb_producer* producer) {
  return producer->producer.get_event_descriptor();
}

void tfb_get_run(const tfb_producer* producer, tfb_run* run) {
  const tfb::RunAnnouncement announced = producer->producer.get_run();
  *run = {announced.run_id, announced.first_frame_id, announced.end_frame_id.value_or(0),
          announced.end_frame_id.has_value(), announced.is_active};
}
