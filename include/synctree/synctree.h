/* libsynctree: reads the time, its error bound and the clock state that synctreed publishes. */
#ifndef SYNCTREE_SYNCTREE_H
#define SYNCTREE_SYNCTREE_H

/* NOLINTBEGIN: a C header follows C conventions. */
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define SYNCTREE_API __attribute__((visibility("default")))

#define SYNCTREE_DEFAULT_PAGE_PATH "/run/synctree/clock"

/** The value of `bound_ns` while the clock is free-running. */
#define SYNCTREE_UNBOUNDED INT64_MAX

/* Bits of `synctree_reading.flags`. */
#define SYNCTREE_FLAG_UTC_OFFSET_VALID 0x1u
#define SYNCTREE_FLAG_LEAP61 0x2u /**< The last minute of this UTC day has 61 seconds. */
#define SYNCTREE_FLAG_LEAP59 0x4u /**< The last minute of this UTC day has 59 seconds. */
/** The bound follows from the declared limits alone. */
#define SYNCTREE_FLAG_PROVEN 0x8u
/** The bound also rests on a floor survey. Neither flag is set below a relay of release 0.4.0. */
#define SYNCTREE_FLAG_SURVEYED 0x10u

typedef enum synctree_state {
  SYNCTREE_FREE_RUNNING = 0, /**< Not yet locked in this epoch. The time is arbitrary. */
  SYNCTREE_LOCKED = 1,       /**< Traceable to a grandmaster, with a bound within the budget. */
  SYNCTREE_HOLDOVER = 2      /**< Locked earlier. The bound still holds. */
} synctree_state;

typedef enum synctree_result {
  SYNCTREE_OK = 0,
  SYNCTREE_ERROR_SYSTEM = 1, /**< A system call failed; see errno. */
  SYNCTREE_ERROR_INVALID_ARGUMENT = 2,
  SYNCTREE_ERROR_INVALID_PAGE = 3,
  SYNCTREE_ERROR_UNSUPPORTED_VERSION = 4,
  SYNCTREE_ERROR_OSCILLATOR_ACCESS = 5, /**< The page's clock cannot be read; see errno. */
  SYNCTREE_ERROR_STALE_PAGE = 6,        /**< Close the reader and open it again. */
  SYNCTREE_ERROR_UNAVAILABLE = 7,       /**< Ends when the daemon resumes or restarts. */
  SYNCTREE_ERROR_OSCILLATOR_RESET = 8,  /**< Ends when the daemon locks in a new epoch. */
  SYNCTREE_ERROR_TIME_NAMESPACE = 9     /**< The caller's clock offsets differ from the daemon's. */
} synctree_result;

/** All members describe the same instant, which lies within the call to synctree_read. */
typedef struct synctree_reading {
  int64_t time_ns;       /**< TAI since 1970-01-01 00:00:00 TAI. */
  int64_t bound_ns;      /**< True time is within `time_ns` plus or minus this value. */
  int64_t oscillator_ns; /**< The oscillator reading that `time_ns` was computed from. */
  double frequency_ppb;  /**< Rate of `time_ns` against `oscillator_ns`; positive is faster. */
  uint64_t grandmaster;  /**< clockIdentity, first octet most significant; 0 for none. */
  uint64_t parent;       /**< clockIdentity of the node that steers this clock; 0 for none. */
  uint32_t epoch;        /**< From the first lock, time is monotonic until this changes. */
  synctree_state state;
  int32_t utc_offset_s; /**< TAI minus UTC. */
  uint32_t flags;
} synctree_reading;

typedef struct synctree_reader synctree_reader;

/**
 * Opens the clock page at `page_path`, or at SYNCTREE_DEFAULT_PAGE_PATH if it is NULL, and the
 * oscillator that the page names. Sets `*reader` to NULL on failure.
 */
SYNCTREE_API synctree_result synctree_open(const char* page_path, synctree_reader** reader);

/**
 * Reads the clock without waiting for the daemon. Thread-safe and async-signal-safe. Leaves
 * `*reading` unchanged on failure.
 */
SYNCTREE_API synctree_result synctree_read(const synctree_reader* reader,
                                           synctree_reading* reading);

/**
 * As synctree_read, and also sets `*frequency_bound_ppb`: at the instant of the reading, the rate
 * of `time_ns` against true time, slew included, is within plus or minus this value. So is that of
 * a steered PHC. It is infinite while the clock is free-running.
 */
SYNCTREE_API synctree_result synctree_read_with_frequency_bound(const synctree_reader* reader,
                                                                synctree_reading* reading,
                                                                double* frequency_bound_ppb);

/** Frees `reader`, which may be NULL. */
SYNCTREE_API void synctree_close(synctree_reader* reader);

/** Returns a static description of `result`. */
SYNCTREE_API const char* synctree_describe_result(synctree_result result);

/** Returns "free-running", "locked" or "holdover". */
SYNCTREE_API const char* synctree_get_state_name(synctree_state state);

#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif /* SYNCTREE_SYNCTREE_H */
