/*
 * The loop rule: the edges that steer clocks never form a cycle.
 *
 * Node 0 stands for all grandmasters and offers any origin time, in any order. Three relays form a
 * full mesh, choose parents arbitrarily and restart with empty disks. One response at a time may
 * be delayed without limit while other exchanges complete. Timers count down, so time is unbounded.
 *
 * Each WITHOUT_ macro removes one rule, and the verifier must then find a cycle.
 */
#define CLOCK_COUNT 4
#define EDGE_LIFETIME 2

/* A label is origin_time * HOP_LIMIT - hop_count, so integer order is label order. */
#define HOP_LIMIT 5
#define LOWEST_LABEL 0
#define can_offer(node) (label[node] != LOWEST_LABEL && label[node] % HOP_LIMIT != 1)

byte label[CLOCK_COUNT];
byte parent[CLOCK_COUNT];       /* 0 for a grandmaster or for no parent. */
byte edge_timer[CLOCK_COUNT];   /* Ticks until the edge to the parent expires. */
byte answer_timer[CLOCK_COUNT]; /* Ticks until the node has answered nobody for EDGE_LIFETIME. */

/* The delayed response; delayed_client is 0 if there is none. */
byte delayed_client, delayed_server, delayed_label, delayed_timer;

inline accept_response(receiver, sender, offered_label, lifetime) {
  if
#ifdef WITHOUT_LABEL_ORDER
  :: lifetime > 0 ->
#else
  :: lifetime > 0 && offered_label > label[receiver] ->
#endif
     label[receiver] = offered_label - 1;
     parent[receiver] = sender;
     edge_timer[receiver] = (sender == 0 -> 0 : lifetime);
     assert(parent[parent[parent[receiver]]] == 0)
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
  count_down(edge_timer[index]);
  parent[index] = (edge_timer[index] > 0 -> parent[index] : 0)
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
       parent[node] = 0;
       edge_timer[node] = 0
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
