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
/** The bound also rests on a floor survey. */
#define SYNCTREE_FLAG_SURVEYED 0x10u
/** Locked to a grandmaster that has lost its reference, and is within its healthy_holdover_ns. */
#define SYNCTREE_FLAG_HEALTHY_HOLDOVER 0x20u
/** Only of a neighbor: the bound follows from relays above both radios, not from true time. */
#define SYNCTREE_FLAG_COMMON_RELAY 0x40u

#define SYNCTREE_MAX_NEIGHBORS 32

typedef enum synctree_state {
  SYNCTREE_FREE_RUNNING = 0, /**< No bounded time yet in this epoch. The time is arbitrary. */
  SYNCTREE_LOCKED = 1,       /**< Traceable to a grandmaster, with a bound within the budget. */
  SYNCTREE_HOLDOVER = 2      /**< Locked earlier, or started on a holdover. The bound holds. */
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
  SYNCTREE_ERROR_OSCILLATOR_RESET = 8,  /**< The oscillator was reset or jumped. Retry. */
  SYNCTREE_ERROR_TIME_NAMESPACE = 9,    /**< The caller's clock offsets differ from the daemon's. */
  SYNCTREE_ERROR_OUT_OF_RANGE = 10,     /**< The time to convert is outside the known history. */
  SYNCTREE_ERROR_SHARED_MONITOR = 11    /**< Another process reads this inherited monitor. */
} synctree_result;

/** Why the clock is not locked. Later versions may add values. */
typedef enum synctree_reason {
  SYNCTREE_REASON_UNKNOWN = 0,            /**< The daemon is starting. */
  SYNCTREE_REASON_NONE = 1,               /**< The clock is locked. */
  SYNCTREE_REASON_NO_SOURCE = 2,          /**< No parent answers or grants service. */
  SYNCTREE_REASON_SOURCE_REJECTED = 3,    /**< A parent's flags, date or position rule it out. */
  SYNCTREE_REASON_REFERENCE_LOST = 4,     /**< The grandmaster is not on its reference. */
  SYNCTREE_REASON_STALE_CHAIN = 5,        /**< The lease from the grandmaster has expired. */
  SYNCTREE_REASON_DISPUTED = 6,           /**< Sources contradict each other or the checkpoint. */
  SYNCTREE_REASON_CHECKING_FREQUENCY = 7, /**< The source is still being measured. */
  SYNCTREE_REASON_BOUND_OVER_BUDGET = 8,  /**< The bound is not safely within the phase budget. */
  SYNCTREE_REASON_DAEMON_STOPPED = 9      /**< The page has not been updated for 1 s. */
} synctree_reason;

/** All members describe the same instant, which lies within the call to synctree_read. */
typedef struct synctree_reading {
  int64_t time_ns;       /**< TAI since 1970-01-01 00:00:00 TAI. */
  int64_t bound_ns;      /**< True time is within `time_ns` plus or minus this value. */
  int64_t oscillator_ns; /**< The oscillator reading that `time_ns` was computed from. */
  double frequency_ppb;  /**< Rate of `time_ns` against `oscillator_ns`; positive is faster. */
  uint64_t grandmaster;  /**< clockIdentity, first octet most significant; 0 for none. */
  uint64_t parent;       /**< clockIdentity of the node that steers this clock; 0 for none. */
  uint32_t epoch;        /**< Once bounded, time is monotonic until this changes. */
  synctree_state state;
  int32_t utc_offset_s; /**< TAI minus UTC. */
  uint32_t flags;
} synctree_reading;

/** A past instant. The members are as in `synctree_reading`. */
typedef struct synctree_timestamp {
  int64_t time_ns;
  int64_t bound_ns;
  uint32_t epoch;
  synctree_state state;
} synctree_timestamp;

/** When the clock will read a given time, if the daemon does not correct it meanwhile. */
typedef struct synctree_deadline {
  int64_t monotonic_ns;  /**< CLOCK_MONOTONIC, to sleep on. That clock's rate error is unknown. */
  int64_t oscillator_ns; /**< The oscillator's reading, for hardware that acts at a set time. */
  int64_t bound_ns;      /**< At `oscillator_ns`, true time is within this of the given time. */
} synctree_deadline;

/** The values are those of the Linux clock identifiers. */
typedef enum synctree_system_clock {
  SYNCTREE_CLOCK_REALTIME = 0,
  SYNCTREE_CLOCK_TAI = 11
} synctree_system_clock;

/** A system clock at one instant within the call. */
typedef struct synctree_system_reading {
  int64_t time_ns;      /**< The system clock's reading. */
  int64_t bound_ns;     /**< True TAI or UTC is within `time_ns` plus or minus this value. */
  int64_t offset_ns;    /**< The system clock minus the published time. */
  synctree_state state; /**< Free-running whenever `bound_ns` exceeds the phase budget. */
} synctree_system_reading;

/** What a monitor reports. Unless `read_result` is SYNCTREE_OK, the members before it are 0. */
typedef struct synctree_status {
  uint64_t grandmaster;
  uint32_t epoch;
  synctree_state state;
  synctree_reason reason;
  synctree_result read_result; /**< What synctree_read returns. */
  int has_changed; /**< 1 for the first status, and if another member differs from the last one. */
} synctree_status;

/** Only the last two have a bound. */
typedef enum synctree_neighbor_condition {
  SYNCTREE_NEIGHBOR_NO_MESSAGE = 0,   /**< Nothing has arrived since the daemon started. */
  SYNCTREE_NEIGHBOR_WITHOUT_TIME = 1, /**< The neighbor is free-running. */
  SYNCTREE_NEIGHBOR_NO_RELATION = 2,  /**< This radio is free-running, or its oscillator jumped. */
  SYNCTREE_NEIGHBOR_COMMITTED = 3,
  SYNCTREE_NEIGHBOR_EXPIRED = 4 /**< No recent message. The bound grows by about 200 us a second. */
} synctree_neighbor_condition;

/** A neighboring radio's clock against this one's, at one instant within the call. */
typedef struct synctree_neighbor {
  char name[64];         /**< As configured. */
  uint64_t identity;     /**< clockIdentity; 0 before the first message. */
  int64_t bound_ns;      /**< The clocks differ by at most this, or SYNCTREE_UNBOUNDED. */
  int64_t min_offset_ns; /**< The neighbor's time minus this radio's is at least this, */
  int64_t max_offset_ns; /**< and at most this. Both also hold for steered PHCs. */
  uint32_t epoch;        /**< The neighbor's. The bound does not apply to a later one. */
  synctree_neighbor_condition condition;
  uint32_t flags; /**< SYNCTREE_FLAG_PROVEN, _SURVEYED and _COMMON_RELAY. */
  uint32_t reserved;
} synctree_neighbor;

typedef struct synctree_reader synctree_reader;
typedef struct synctree_neighbor_reader synctree_neighbor_reader;
typedef struct synctree_monitor synctree_monitor;

/**
 * Opens the clock page at `page_path`, or at SYNCTREE_DEFAULT_PAGE_PATH if it is NULL, and the
 * oscillator that the page names. Sets `*reader` to NULL on failure.
 */
SYNCTREE_API synctree_result synctree_open(const char* page_path, synctree_reader** reader);

/**
 * Reads the clock without waiting for the daemon. Thread-safe and async-signal-safe. Leaves
 * `*reading` unchanged on failure. The same holds for every call that takes a const reader.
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

/** As synctree_read, and also sets `*reason`. */
SYNCTREE_API synctree_result synctree_read_with_reason(const synctree_reader* reader,
                                                       synctree_reading* reading,
                                                       synctree_reason* reason);

/**
 * Converts a reading of the oscillator, such as a hardware packet timestamp, to TAI. It may be up
 * to 1.5 s old. The bound excludes the error of the timestamp itself.
 */
SYNCTREE_API synctree_result synctree_convert_timestamp(const synctree_reader* reader,
                                                        int64_t oscillator_ns,
                                                        synctree_timestamp* timestamp);

/**
 * Converts a reading of CLOCK_REALTIME, such as a software packet timestamp, to TAI. It must be
 * later than synctree_open, and up to 1.5 s old. `max_rate_error_ppb`, from 0 to 5e8, declares the
 * limit on that clock's rate against true time, slews included. `state` is the present one.
 */
SYNCTREE_API synctree_result synctree_convert_system_timestamp(const synctree_reader* reader,
                                                               int64_t realtime_ns,
                                                               double max_rate_error_ppb,
                                                               synctree_timestamp* timestamp);

/** Converts the TAI instant `time_ns`, which must be within an hour of the present. */
SYNCTREE_API synctree_result synctree_compute_deadline(const synctree_reader* reader,
                                                       int64_t time_ns,
                                                       synctree_deadline* deadline);

/**
 * Sets `*remaining_ns` to the time for which `bound_ns` stays within `budget_ns` if the daemon
 * makes no further update: 0 if it is larger already, and SYNCTREE_UNBOUNDED from one year on.
 */
SYNCTREE_API synctree_result synctree_compute_time_to_budget(const synctree_reader* reader,
                                                             int64_t budget_ns,
                                                             int64_t* remaining_ns);

/** Measures a system clock against the published clock, whichever program steers it. */
SYNCTREE_API synctree_result synctree_read_system_clock(const synctree_reader* reader,
                                                        synctree_system_clock clock,
                                                        synctree_system_reading* reading);

/** Frees `reader`, which may be NULL. */
SYNCTREE_API void synctree_close(synctree_reader* reader);

/**
 * As synctree_open, for a monitor of the clock's status. One thread at a time may use it, and after
 * a fork only one process: the other must open its own.
 */
SYNCTREE_API synctree_result synctree_open_monitor(const char* page_path,
                                                   synctree_monitor** monitor);

/**
 * Returns a descriptor for poll or epoll, which `monitor` owns, or -1 for NULL. It is readable when
 * the status may have changed, and at least every 500 ms.
 */
SYNCTREE_API int synctree_get_monitor_descriptor(const synctree_monitor* monitor);

/** Reads the present status without blocking. Call it whenever the descriptor is readable. */
SYNCTREE_API synctree_result synctree_read_monitor(synctree_monitor* monitor,
                                                   synctree_status* status);

/** Frees `monitor`, which may be NULL. */
SYNCTREE_API void synctree_close_monitor(synctree_monitor* monitor);

/** As synctree_open, for the bounds to a radio's neighbors. It keeps one descriptor open. */
SYNCTREE_API synctree_result synctree_open_neighbors(const char* page_path,
                                                     synctree_neighbor_reader** reader);

/**
 * Sets `*count` to the number of configured neighbors, and fills up to `capacity` elements of
 * `neighbors`, in the order of the configuration. It needs no running daemon, and fails as
 * synctree_read does.
 */
SYNCTREE_API synctree_result synctree_read_neighbors(const synctree_neighbor_reader* reader,
                                                     synctree_neighbor* neighbors,
                                                     uint32_t capacity, uint32_t* count);

/** Frees `reader`, which may be NULL. */
SYNCTREE_API void synctree_close_neighbors(synctree_neighbor_reader* reader);

/** Returns a static snake_case name, such as "committed". */
SYNCTREE_API const char* synctree_get_neighbor_condition_name(
    synctree_neighbor_condition condition);

/** Returns a static description of `result`. */
SYNCTREE_API const char* synctree_describe_result(synctree_result result);

/** Returns "free-running", "locked" or "holdover". */
SYNCTREE_API const char* synctree_get_state_name(synctree_state state);

/** Returns a static snake_case name, such as "no_source". */
SYNCTREE_API const char* synctree_get_reason_name(synctree_reason reason);

#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif /* SYNCTREE_SYNCTREE_H */
