/*
 * The clock page protocol of src/clock/record_ring.hpp, under sequential consistency.
 *
 * Time advances between any two statements, which models a writer or reader stopped at any
 * instruction. Each record starts where its predecessor ends, so published time has no step if
 * every successful read uses the record that is in force at its clock reading, judged by all
 * commits, later ones included.
 *
 * Each WITHOUT_ macro removes one rule, and the verifier must then find a violation.
 */
#define SLOT_COUNT 3
#define MAX_GENERATION 4
#define MAX_TIME 6

byte time;

/* The page. A record is two words, so that a copy can be torn. */
byte generation;
byte pending_activation = 255;
byte slot_activation[SLOT_COUNT];
byte slot_payload[SLOT_COUNT];

/* History, used only by the assertions. */
byte committed_activation[MAX_GENERATION + 1];
byte latest_read_time;

active proctype oscillator() {
end:
  do
  :: d_step { time < MAX_TIME -> time++ }
  od
}

active proctype writer() {
  byte activation;
  bool early;
end:
  do
  :: d_step {
       generation < MAX_GENERATION && time >= committed_activation[generation] ->
       activation = time + 1
     }
     slot_activation[(generation + 1) % SLOT_COUNT] = activation;
     slot_payload[(generation + 1) % SLOT_COUNT] = generation + 1;
#ifndef WITHOUT_PENDING_MARK
     pending_activation = activation;
#endif
#ifdef WITHOUT_CLOCK_REREAD
     early = true;
#else
     early = time < activation;
#endif
     if
     :: d_step {
          early ->
          assert(latest_read_time < activation);
          generation++;
          committed_activation[generation] = activation
        }
     :: true /* The writer is late, or it dies here and its successor clears the mark. */
     fi;
     pending_activation = 255
  od
}

active proctype reader() {
  byte newest, now, selected, activation, payload, pending;
  bool unchanged;
  do
  :: newest = generation;
     now = time;
     selected = (newest == 0 || now >= slot_activation[newest % SLOT_COUNT] -> newest : newest - 1);
     activation = slot_activation[selected % SLOT_COUNT];
     payload = slot_payload[selected % SLOT_COUNT];
     pending = pending_activation;
#ifdef WITHOUT_GENERATION_CHECK
     unchanged = true;
#else
     unchanged = generation == newest;
#endif
#ifdef WITHOUT_CLOCK_INSIDE_CHECK
     now = time;
#endif
     d_step {
       if
       :: unchanged && (now < pending || pending == activation) ->
          assert(payload <= generation && activation == committed_activation[payload]);
          assert(activation <= now);
          assert(payload == generation || now < committed_activation[payload + 1]);
          latest_read_time = now
       :: else
       fi;
       newest = 0; now = 0; selected = 0; activation = 0; payload = 0; pending = 0
     }
  od
}
