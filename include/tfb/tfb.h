/* The C interface. Each function has the contract of the C++ method with the same name, in
 * piece_producer.h, frame_consumer.h, frame_monitor.h or recording.h. A handle is not thread-safe.
 * No pointer argument may be NULL, except in the close functions. Timeouts are in nanoseconds. */
#ifndef TFB_TFB_H
#define TFB_TFB_H

#include <stddef.h>
#include <stdint.h>

#pragma GCC visibility push(default)
#ifdef __cplusplus
extern "C" {
#endif

typedef enum tfb_status {
  TFB_INVALID_ARGUMENT = -2, /* A misuse; see tfb_get_last_error. */
  TFB_ERROR = -1,            /* See tfb_get_last_error. */
  TFB_OK = 0,
  TFB_UNAVAILABLE = 1, /* A timeout, no event, no free memory, or the end of a recording. */
  TFB_OVERFLOW = 2     /* The piece was not queued, and its frame is dropped. */
} tfb_status;

/* Describes this thread's last negative status, or absent buffer. Valid until the next one. */
const char* tfb_get_last_error(void);
/* `outcome` is a value of tfb::Outcome. Returns NULL for any other value. */
const char* tfb_get_outcome_name(uint32_t outcome);
#define TFB_OUTCOME_SAVED 0

/* Readout. */

typedef struct tfb_producer tfb_producer;

typedef struct tfb_piece_id {
  uint64_t run_id;
  uint64_t frame_id;
  uint64_t tag;
} tfb_piece_id;

typedef struct tfb_segment {
  uint64_t offset_bytes;
  uint64_t size_bytes;
} tfb_segment;

typedef struct tfb_piece_event {
  tfb_piece_id id;
  uint32_t is_release; /* 0 for the outcome. */
  uint32_t outcome;
} tfb_piece_event;

typedef struct tfb_run {
  uint64_t run_id;
  uint64_t first_frame_id;
  uint64_t end_frame_id;
  uint32_t has_end_frame_id;
  uint32_t is_active;
} tfb_run;

typedef void (*tfb_held_piece_visitor)(void* context, const tfb_piece_id* id,
                                       const tfb_segment* segments, size_t segment_count);

typedef struct tfb_held_piece {
  tfb_piece_id id;
  const tfb_segment* segments;
  size_t segment_count;
} tfb_held_piece;

tfb_status tfb_open_producer(const char* data_directory, int64_t timeout_ns,
                             tfb_producer** producer);
/* Also cancels the unpublished loans. */
void tfb_close_producer(tfb_producer* producer);
uint8_t* tfb_get_producer_region(const tfb_producer* producer, size_t* size_bytes);
tfb_status tfb_prefault_producer_region(tfb_producer* producer);
tfb_status tfb_visit_held_pieces(const tfb_producer* producer, tfb_held_piece_visitor visit,
                                 void* context);
/* The same without a callback. *pieces is valid until the next call of this function. */
tfb_status tfb_get_held_pieces(tfb_producer* producer, const tfb_held_piece** pieces,
                               size_t* piece_count);
/* `segments` may be NULL if segment_count is 0. */
tfb_status tfb_publish_piece(tfb_producer* producer, const tfb_piece_id* id,
                             const tfb_segment* segments, size_t segment_count);
/* The address in *payload identifies the loan, until it is published or cancelled. */
tfb_status tfb_loan_buffer(tfb_producer* producer, size_t size_bytes, uint8_t** payload);
/* Publishes the first size_bytes of the loan. The loan ends, also on an error. */
tfb_status tfb_publish_loan(tfb_producer* producer, const tfb_piece_id* id, const uint8_t* payload,
                            size_t size_bytes);
/* XXH3-64 with seed 0. */
uint64_t tfb_compute_piece_checksum(const uint8_t* payload, size_t size_bytes);
/* These two also take that checksum of the whole piece. A wrong one drops the frame. */
tfb_status tfb_publish_piece_with_checksum(tfb_producer* producer, const tfb_piece_id* id,
                                           const tfb_segment* segments, size_t segment_count,
                                           uint64_t checksum);
tfb_status tfb_publish_loan_with_checksum(tfb_producer* producer, const tfb_piece_id* id,
                                          const uint8_t* payload, size_t size_bytes,
                                          uint64_t checksum);
tfb_status tfb_cancel_loan(tfb_producer* producer, const uint8_t* payload);
tfb_status tfb_skip_frame(tfb_producer* producer, const tfb_piece_id* id);
tfb_status tfb_report_overflow(tfb_producer* producer, const tfb_piece_id* id);
tfb_status tfb_finish_run(tfb_producer* producer, uint64_t run_id, uint64_t last_frame_id);
tfb_status tfb_poll_event(tfb_producer* producer, tfb_piece_event* event);
/* These three return TFB_OK where the C++ method returns true, and TFB_UNAVAILABLE for false. */
tfb_status tfb_wait_for_events(tfb_producer* producer, int64_t timeout_ns);
tfb_status tfb_prepare_to_wait(tfb_producer* producer);
tfb_status tfb_check_sender_running(const tfb_producer* producer);
int tfb_get_producer_descriptor(const tfb_producer* producer);
void tfb_get_run(const tfb_producer* producer, tfb_run* run);

/* Reconstruction. */

typedef struct tfb_consumer tfb_consumer;

typedef struct tfb_piece {
  uint64_t sender_id;
  const uint8_t* payload;
  uint64_t size_bytes;
  uint64_t checksum;
} tfb_piece;

typedef struct tfb_frame {
  uint64_t run_id;
  uint64_t frame_id;
  const tfb_piece* pieces; /* By ascending sender_id. */
  uint32_t piece_count;
  uint32_t is_possible_redelivery;
} tfb_frame;

tfb_status tfb_open_consumer(const char* data_directory, int64_t timeout_ns,
                             tfb_consumer** consumer);
/* Also abandons the held frames. */
void tfb_close_consumer(tfb_consumer* consumer);
/* Returns TFB_UNAVAILABLE if the new buffer of a resize does not appear within the timeout of
 * tfb_open_consumer. */
tfb_status tfb_map_consumer_region(const tfb_consumer* consumer, const uint8_t** region,
                                   size_t* size_bytes);
/* The same, but returns NULL and a size of 0 for any status other than TFB_OK. */
const uint8_t* tfb_get_consumer_region(const tfb_consumer* consumer, size_t* size_bytes);
tfb_status tfb_prefault_consumer_region(tfb_consumer* consumer);
/* *frame is valid until it is released or abandoned. */
tfb_status tfb_acquire_frame(tfb_consumer* consumer, int64_t timeout_ns, const tfb_frame** frame);
/* Sets *frame as above. For the end of a run, it sets *frame to NULL, and *ended_run_id. */
tfb_status tfb_acquire_event(tfb_consumer* consumer, int64_t timeout_ns, const tfb_frame** frame,
                             uint64_t* ended_run_id);
/* *name is valid while the consumer holds the frame. */
tfb_status tfb_get_sender_name(const tfb_consumer* consumer, const tfb_frame* frame,
                               uint64_t sender_id, const char** name);
tfb_status tfb_release_frame(tfb_consumer* consumer, const tfb_frame* frame);
/* Counts as a failed delivery: the frame is delivered again. */
tfb_status tfb_abandon_frame(tfb_consumer* consumer, const tfb_frame* frame);
/* Returns -1 on an error; see tfb_get_last_error. */
int tfb_get_consumer_descriptor(const tfb_consumer* consumer);

/* Monitoring and recordings. *frame is valid until the next call with the same handle. */

typedef struct tfb_monitor tfb_monitor;
typedef struct tfb_recording tfb_recording;

tfb_status tfb_open_monitor(const char* data_directory, double fraction, int64_t timeout_ns,
                            tfb_monitor** monitor);
void tfb_close_monitor(tfb_monitor* monitor);
tfb_status tfb_sample_frame(tfb_monitor* monitor, int64_t timeout_ns, const tfb_frame** frame);

tfb_status tfb_open_recording(const char* path, tfb_recording** recording);
void tfb_close_recording(tfb_recording* recording);
tfb_status tfb_read_frame(tfb_recording* recording, const tfb_frame** frame);

#ifdef __cplusplus
}
#endif
#pragma GCC visibility pop

#endif /* TFB_TFB_H */
