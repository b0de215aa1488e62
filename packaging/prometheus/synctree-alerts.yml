# Add this file to rule_files in prometheus.yml, and name the scrape job "synctree".
groups:
  - name: synctree
    rules:
      - alert: SynctreeDown
        expr: up{job="synctree"} == 0 or synctree_up == 0
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "synctreed does not answer" }
      - alert: SynctreeNotLocked
        expr: synctree_state != 1
        for: 3m
        labels: { severity: warning }
        annotations: { summary: "The clock is not locked; synctreectl status gives the reason" }
      - alert: SynctreeBoundOverBudget
        expr: synctree_bound_seconds > synctree_phase_budget_seconds
        labels: { severity: critical }
        annotations: { summary: "The time error may exceed the phase budget" }
      - alert: SynctreeReferenceLost
        expr: >-
          max by (job, instance) (synctree_info{role="grandmaster",
          reason=~"reference_lost|grandmaster_holdover|impossible_date"})
          or max by (job, instance) (synctree_healthy_holdover == 1
          and on (job, instance) synctree_info{role="grandmaster"})
        labels: { severity: critical }
        annotations: { summary: "A grandmaster has lost its reference" }
      - alert: SynctreeReferenceLost
        expr: synctree_local_reference_active == 0 unless synctree_local_reference_usable == 1
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "A relay or radio cannot use its local reference" }
      - alert: SynctreeDisputed
        expr: >-
          synctree_disputed == 1 or synctree_local_reference_disputed == 1
          or max without (name, address, condition) (synctree_source_info{condition="disputed"})
        labels: { severity: critical }
        annotations: { summary: "Sources or the local oscillator contradict each other" }
      # Clients inherit an unknown offset, so only the affected nodes nearest to a grandmaster fire.
      - alert: SynctreeUtcOffsetUnknown
        expr: >-
          (synctree_steps_removed and synctree_utc_offset_valid == 0 and synctree_state == 1)
          == on (job) group_left () min by (job)
          (synctree_steps_removed and synctree_utc_offset_valid == 0 and synctree_state == 1)
        labels: { severity: warning }
        annotations: { summary: "The node has TAI, but its sources give no UTC offset or disagree on it" }
      - alert: SynctreeSourceUnusable
        expr: max without (condition) (synctree_source_info{condition!~"usable|loop_rule"})
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "A configured parent is not ready for failover" }
      - alert: SynctreeParentFlapping
        expr: increase(synctree_parent_changes_total[10m]) > 4
        labels: { severity: warning }
        annotations: { summary: "The active parent changes repeatedly" }
      - alert: SynctreeNearlyFull
        expr: >-
          synctree_active_clients + synctree_standby_clients > 0.9 * synctree_max_clients
          or synctree_granted_capacity_ratio > 0.9
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The server is above 90% of max_clients or max_cpu_percent" }
      - alert: SynctreeAuthenticationFailing
        expr: rate(synctree_authentication_failures_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Packets fail authentication; check the keys" }
      - alert: SynctreeAuthenticationPermissive
        expr: synctree_authentication_info{authentication="permissive"}
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "Unsigned packets are still accepted; remove authentication.enforce" }
      - alert: SynctreeTimestampsLost
        expr: >-
          rate(synctree_matched_transmit_timestamps_total[2m])
          < 0.95 * rate(synctree_requested_transmit_timestamps_total[2m])
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Transmit timestamps are lost; see docs/nics.md" }
      - alert: SynctreeEthernetPortFailing
        expr: synctree_ethernet_link == 0 or rate(synctree_ethernet_missing_timestamps_total[2m]) > 1
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "A G.8275.1 port has no link or no timestamps; see synctreectl ports" }
      - alert: SynctreeAlarm
        expr: synctree_alarm{alarm!~"clients_preempted|floor_lowered"} == 1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.alarm }} is raised; synctreectl status gives the cause" }
      - alert: SynctreeClientsPreempted
        expr: synctree_alarm{alarm="clients_preempted"} == 1
        labels: { severity: warning }
        annotations: { summary: "A full or overloaded server has cancelled grants" }
      - alert: SynctreeLogLinesDropped
        expr: increase(synctree_dropped_log_lines_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "Standard error does not accept the log" }
      - alert: SynctreeFloorLowered
        expr: synctree_source_floor_lowered == 1
        labels: { severity: critical }
        annotations: { summary: "min_round_trip_ns of {{ $labels.name }} is false; declare it again" }
      - alert: SynctreeSurveyIncomplete
        expr: synctree_source_survey_progress_ratio < 1
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "The link to {{ $labels.name }} has no floor survey; check for loss" }
      - alert: SynctreeAssuranceUnknown
        expr: synctree_assurance_info{assurance="unknown"} and on (job, instance) synctree_state == 1
        for: 1h
        labels: { severity: info }
        annotations: { summary: "The bound rests on a node of release 0.4.0 or older" }
