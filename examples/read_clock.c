/*
 * Prints one reading of the clock, and whether a TDD radio may transmit.
 *
 *   cc read_clock.c $(pkg-config --cflags --libs synctree) -o read_clock
 *   ./read_clock [PAGE_PATH]
 */
#include <errno.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <synctree/synctree.h>

static void print_error(const char* page_path, synctree_result result) {
  const int error = errno;
  fprintf(stderr, "%s: %s", page_path, synctree_describe_result(result));
  if (result == SYNCTREE_ERROR_SYSTEM || result == SYNCTREE_ERROR_OSCILLATOR_ACCESS) {
    fprintf(stderr, ": %s", strerror(error));
  }
  fputc('\n', stderr);
}

static void print_reading(const synctree_reading* reading, double frequency_bound_ppb) {
  printf("state          %s\n", synctree_get_state_name(reading->state));
  if (reading->state == SYNCTREE_FREE_RUNNING) return; /* The time is arbitrary. */
  printf("time_ns        %" PRId64 "\n", reading->time_ns);
  printf("bound_ns       %" PRId64 "\n", reading->bound_ns);
  printf("frequency_ppb  %.3f\n", reading->frequency_ppb);
  printf("grandmaster    %016" PRIx64 "\n", reading->grandmaster);
  printf("frequency_bound_ppb  %.1f\n", frequency_bound_ppb);
  printf("may_transmit   %s\n",
         reading->bound_ns <= 1500 && frequency_bound_ppb <= 100 ? "yes" : "no");
}

int main(int argc, char** argv) {
  const char* page_path = argc > 1 ? argv[1] : SYNCTREE_DEFAULT_PAGE_PATH;
  synctree_reader* reader = NULL;
  synctree_reading reading;
  double frequency_bound_ppb = 0;

  synctree_result result = synctree_open(page_path, &reader);
  if (result == SYNCTREE_OK) {
    result = synctree_read_with_frequency_bound(reader, &reading, &frequency_bound_ppb);
  }
  if (result == SYNCTREE_OK) {
    print_reading(&reading, frequency_bound_ppb);
  } else {
    print_error(page_path, result);
  }
  synctree_close(reader);
  return result == SYNCTREE_OK ? EXIT_SUCCESS : EXIT_FAILURE;
}
