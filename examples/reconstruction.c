/* Prints the sum of each frame's bytes and the end of each run, until a signal ends it. */
#include <inttypes.h>
#include <stdio.h>
#include <tfb/tfb.h>

/* Returns 0 if the result is stored. */
static int process_frame(const tfb_frame* frame) {
  uint64_t sum = 0;
  for (const tfb_piece* piece = frame->pieces; piece < frame->pieces + frame->piece_count;
       ++piece) {
    for (uint64_t offset = 0; offset < piece->size_bytes; ++offset) sum += piece->payload[offset];
  }
  printf("run %" PRIu64 " frame %" PRIu64 " sum %" PRIu64 "\n", frame->run_id, frame->frame_id,
         sum);
  return fflush(stdout) != 0 || ferror(stdout);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fprintf(stderr, "expected DATA_DIRECTORY\n");
    return 2;
  }
  tfb_consumer* consumer = NULL;
  const tfb_frame* frame = NULL;
  uint64_t ended_run_id = 0;
  tfb_status status = tfb_open_consumer(arguments[1], INT64_MAX, &consumer);
  while (status == TFB_OK &&
         tfb_acquire_event(consumer, INT64_MAX, &frame, &ended_run_id) == TFB_OK) {
    if (frame == NULL) {
      /* No further frame of the run can follow: close its output file here. */
      fprintf(stderr, "run %" PRIu64 " has ended\n", ended_run_id);
      continue;
    }
    /* Store the result before the release, which lets the system discard the frame. */
    if (process_frame(frame) != 0) {
      perror("cannot write the result");
      return 2;
    }
    status = tfb_release_frame(consumer, frame);
  }
  fprintf(stderr, "%s\n", tfb_get_last_error());
  tfb_close_consumer(consumer);
  return 2;
}
