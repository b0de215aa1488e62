/*
 * The lease: a locked node's chain was whole within the last MAX_CHAIN_AGE ticks.
 *
 * The chain above the node breaks and heals in any tick. The node pauses once, for any length, and
 * may receive any lease that was issued, in any order. A set of times is a mask of their ages.
 *
 * Each WITHOUT_ macro removes one rule, and the verifier must then find a lock that lasts too long.
 */
#define MAX_UNNOTICED_PAUSE 2
#define LEASE_DURATION 5
#define MAX_CHAIN_AGE 7

#define younger_than(age) ((1 << (age)) - 1)
#define advance_ages(times) times = (times << 1) & younger_than(MAX_CHAIN_AGE)
#define count_up(count, limit) count = count + (count <= limit)

byte issued_leases, accepted_leases;
byte whole_chain_times; /* The node was running, and the chain above it was whole. */
byte edge_times;        /* Since the start of the node's edge. */
byte upstream_age;      /* For how long the chain above the node has been whole. */
byte proven_lease_age = MAX_CHAIN_AGE;
byte pause_length;
bool is_paused;

inline advance_time(is_upstream_whole) {
  advance_ages(accepted_leases);
  advance_ages(issued_leases);
  advance_ages(whole_chain_times) | (is_upstream_whole && !is_paused);
  advance_ages(edge_times) | 1;
  count_up(proven_lease_age, MAX_CHAIN_AGE);
  if
  :: is_paused -> count_up(pause_length, MAX_UNNOTICED_PAUSE)
  :: else
  fi
}

inline issue_lease() {
  count_up(upstream_age, MAX_UNNOTICED_PAUSE);
#ifdef WITHOUT_MIN_CHAIN_AGE
  proven_lease_age = 0;
#else
  proven_lease_age = (upstream_age > MAX_UNNOTICED_PAUSE -> 0 : proven_lease_age);
#endif
  /* A younger chain extends the last proven lease by at most an unnoticed pause. */
  issued_leases = issued_leases | 1 << (proven_lease_age > MAX_UNNOTICED_PAUSE ->
                                        proven_lease_age - MAX_UNNOTICED_PAUSE : 0)
}

active proctype node() {
  byte age;
  do
  :: d_step { advance_time(true); issue_lease() }
  :: d_step { advance_time(false); upstream_age = 0 }
  :: d_step { pause_length == 0 -> is_paused = true }
  :: d_step {
       is_paused ->
#ifndef WITHOUT_NEW_EDGE
       edge_times = (pause_length > MAX_UNNOTICED_PAUSE -> 0 : edge_times);
#endif
       is_paused = false
     }
  :: atomic {
       !is_paused ->
       select(age : 0 .. LEASE_DURATION);
       accepted_leases = accepted_leases | (issued_leases & edge_times & (1 << age));
       age = 0
     }
  :: assert((accepted_leases & younger_than(LEASE_DURATION)) == 0 || whole_chain_times != 0)
  od
}
