/*
 * A TDD frame scheduler. It wakes before each 10 ms frame, and transmits only if the clock's phase
 * and frequency are within their limits. It prints each change of the mute gate.
 *
 *   cc frame_scheduler.c $(pkg-config --cflags --libs synctree) -o frame_scheduler
 *   ./frame_scheduler [PAGE_PATH]
 */
#define _POSIX_C_SOURCE 200809L
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <synctree/synctree.h>
#include <time.h>

#define SECOND_NS INT64_C(1000000000)
#define FRAME_NS INT64_C(10000000)
#define PREPARATION_NS INT64_C(2000000)
#define GPS_EPOCH_NS (INT64_C(315964819) * SECOND_NS) /* In TAI. Frame 0 starts at this time. */
#define FRAME_NUMBER_COUNT 1024
#define MAX_PHASE_ERROR_NS 1500
#define MAX_FREQUENCY_ERROR_PPB 100

typedef struct frame_plan {
  int64_t number;
  int64_t oscillator_ns; /* The hardware starts the frame at this reading of its clock. */
} frame_plan;

static void sleep_on_monotonic_clock(int flags, int64_t time_ns) {
  const struct timespec time = {(time_t)(time_ns / SECOND_NS), (long)(time_ns % SECOND_NS)};
  clock_nanosleep(CLOCK_MONOTONIC, flags, &time, NULL);
}

/* Sleeps until the next frame must be prepared. Sets `*mute_reason` to NULL if it may be sent. */
static synctree_result plan_frame(const synctree_reader* reader, frame_plan* frame,
                                  const char** mute_reason) {
  synctree_reading now;
  synctree_reason reason = SYNCTREE_REASON_UNKNOWN;
  synctree_result result = synctree_read_with_reason(reader, &now, &reason);
  if (result != SYNCTREE_OK) return result;
  const uint32_t epoch = now.epoch;
  /* Half a frame of margin keeps an early wake-up from planning the same frame twice. */
  const int64_t start_ns = ((now.time_ns + FRAME_NS / 2) / FRAME_NS + 1) * FRAME_NS;

  synctree_deadline start;
  result = synctree_compute_deadline(reader, start_ns, &start);
  if (result != SYNCTREE_OK) return result;
  sleep_on_monotonic_clock(TIMER_ABSTIME, start.monotonic_ns - PREPARATION_NS);

  double frequency_bound_ppb = 0;
  int64_t remaining_ns = 0;
  result = synctree_compute_deadline(reader, start_ns, &start);
  if (result != SYNCTREE_OK) return result;
  result = synctree_read_with_frequency_bound(reader, &now, &frequency_bound_ppb);
  if (result != SYNCTREE_OK) return result;
  result = synctree_compute_time_to_budget(reader, MAX_PHASE_ERROR_NS, &remaining_ns);
  if (result != SYNCTREE_OK) return result;

  frame->number = (start_ns - GPS_EPOCH_NS) / FRAME_NS % FRAME_NUMBER_COUNT;
  frame->oscillator_ns = start.oscillator_ns;
  *mute_reason = NULL;
  if (start.bound_ns > MAX_PHASE_ERROR_NS || remaining_ns < start_ns + FRAME_NS - now.time_ns) {
    *mute_reason =
        reason == SYNCTREE_REASON_NONE ? "phase_bound" : synctree_get_reason_name(reason);
  } else if (frequency_bound_ppb > MAX_FREQUENCY_ERROR_PPB) {
    *mute_reason = "frequency_bound";
  } else if (now.time_ns >= start_ns || now.epoch != epoch) {
    *mute_reason = "missed_deadline";
  }
  return SYNCTREE_OK;
}

int main(int argc, char** argv) {
  const char* page_path = argc > 1 ? argv[1] : SYNCTREE_DEFAULT_PAGE_PATH;
  synctree_reader* reader = NULL;
  synctree_result result = synctree_open(page_path, &reader);
  if (result != SYNCTREE_OK) {
    fprintf(stderr, "%s: %s\n", page_path, synctree_describe_result(result));
    return EXIT_FAILURE;
  }
  for (const char* previous_reason = "";;) {
    frame_plan frame = {0, 0};
    const char* mute_reason = NULL;
    result = reader != NULL ? SYNCTREE_OK : synctree_open(page_path, &reader);
    if (result == SYNCTREE_OK) result = plan_frame(reader, &frame, &mute_reason);
    if (result != SYNCTREE_OK) mute_reason = synctree_describe_result(result);

    /* A radio passes `frame` to its hardware here, unless `mute_reason` is set. */
    if (mute_reason != previous_reason && mute_reason != NULL) {
      printf("muted: %s\n", mute_reason);
    } else if (mute_reason != previous_reason) {
      printf("transmitting: frame %" PRId64 " at oscillator_ns %" PRId64 "\n", frame.number,
             frame.oscillator_ns);
    }
    fflush(stdout);
    previous_reason = mute_reason;

    if (result != SYNCTREE_OK) {
      synctree_close(reader);
      reader = NULL;
      sleep_on_monotonic_clock(0, FRAME_NS);
    }
  }
}
