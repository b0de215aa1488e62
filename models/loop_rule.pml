/*
 * The loop rule: the edges that steer clocks never form a cycle.
 *
 * Node 0 stands for all grandmasters and offers any origin time, in any order. Three relays form a
 * full mesh, give weights to any parents and restart with empty disks. One response at a time may
 * be delayed without limit while other exchanges complete. Timers count down, so time is unbounded.
 * A relay's stored offer of another parent is replaced by its upper limit, that parent's label.
 *
 * Each WITHOUT_ macro removes one rule, and the verifier must then find a cycle.
 */
#define CLOCK_COUNT 4
#define EDGE_LIFETIME 2

/* A label is origin_time * HOP_LIMIT - hop_count, so integer order is label order. */
#define HOP_LIMIT 5
#define LOWEST_LABEL 0
#define can_offer(node) (label[node] != LOWEST_LABEL && label[node] % HOP_LIMIT != 1)
#define edge(child, parent) edge_timers[(child) * CLOCK_COUNT + (parent)]
#define is_mutual(first, second) (edge(first, second) && edge(second, first))
#define is_triangle(second, third) (edge(1, second) && edge(second, third) && edge(third, 1))

byte lowest_offer; /* 0 between steps. */
byte label[CLOCK_COUNT];
byte edge_timers[CLOCK_COUNT * CLOCK_COUNT]; /* Ticks until an edge between relays expires. */
byte answer_timer[CLOCK_COUNT]; /* Ticks until the node has answered nobody for EDGE_LIFETIME. */

/* The delayed response; delayed_client is 0 if there is none. */
byte delayed_client, delayed_server, delayed_label, delayed_timer;

inline include_offer(child, parent, excluded) {
  lowest_offer = (parent != excluded && edge(child, parent) && label[parent] < lowest_offer ->
                  label[parent] : lowest_offer)
}

inline accept_response(receiver, sender, offered_label, lifetime) {
  if
#ifdef WITHOUT_LABEL_ORDER
  :: lifetime > 0 ->
#else
  :: lifetime > 0 && offered_label > label[receiver] ->
#endif
     lowest_offer = offered_label;
#ifndef WITHOUT_LOWEST_OFFER
     include_offer(receiver, 1, sender);
     include_offer(receiver, 2, sender);
     include_offer(receiver, 3, sender);
#endif
     label[receiver] = (lowest_offer > label[receiver] -> lowest_offer - 1 : label[receiver]);
     lowest_offer = 0;
     edge(receiver, sender) = (sender == 0 -> 0 : lifetime);
     assert(!(is_mutual(1, 2) || is_mutual(1, 3) || is_mutual(2, 3) ||
              is_triangle(2, 3) || is_triangle(3, 2)))
  :: else
  fi
}

inline clear_delayed_response() {
  delayed_client = 0; delayed_server = 0; delayed_label = 0; delayed_timer = 0
}

inline count_down(timer) { timer = (timer > 0 -> timer - 1 : 0) }

inline advance_node(index) {
  count_down(answer_timer[index]);
#ifndef WITHOUT_EDGE_EXPIRY
  count_down(edge(index, 1)); count_down(edge(index, 2)); count_down(edge(index, 3))
#endif
}

proctype link(byte client, server) {
end:
  do
  :: d_step {
       can_offer(server) ->
       answer_timer[server] = EDGE_LIFETIME;
       accept_response(client, server, label[server], EDGE_LIFETIME)
     }
  :: d_step {
       can_offer(server) && delayed_client == 0 ->
       answer_timer[server] = EDGE_LIFETIME;
       delayed_client = client;
       delayed_server = server;
       delayed_label = label[server];
       delayed_timer = EDGE_LIFETIME
     }
  :: d_step { edge(client, server) > 0 -> edge(client, server) = 0 }
  od
}

proctype relay(byte node) {
  do
  :: d_step { accept_response(node, 0, HOP_LIMIT, EDGE_LIFETIME) }
  :: d_step { accept_response(node, 0, 2 * HOP_LIMIT, EDGE_LIFETIME) }
  :: d_step { /* A restart, or a deliberate reset of the label. */
#ifndef WITHOUT_RESET_WAIT
       answer_timer[node] == 0 ->
#endif
       label[node] = LOWEST_LABEL;
       edge(node, 1) = 0; edge(node, 2) = 0; edge(node, 3) = 0
     }
  od
}

init {
  atomic {
    run relay(1); run link(1, 2); run link(1, 3);
    run relay(2); run link(2, 1); run link(2, 3);
    run relay(3); run link(3, 1); run link(3, 2)
  }
  do
  :: d_step {
       advance_node(1); advance_node(2); advance_node(3);
#ifndef WITHOUT_EXPIRY_FROM_REQUEST
       count_down(delayed_timer)
#endif
     }
  :: d_step {
       delayed_client != 0 ->
       accept_response(delayed_client, delayed_server, delayed_label, delayed_timer);
       clear_delayed_response()
     }
  :: d_step { delayed_client != 0 -> clear_delayed_response() }
  od
}
