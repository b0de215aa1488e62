# `synctree-fleet plan` joins these rules with those of synctree-alerts.yml that concern one node.
groups:
  - name: synctree-fleet
    interval: 1s
    rules:
      # A child can be scraped one interval before its failed parent, so only a confirmed failure
      # fires within 15 s.
      - alert: SynctreeIncident
        expr: >-
          max by (node) (synctree_fleet_incident_radios{severity="critical", cause!="outage"})
          and on (node) (synctree_fleet_confirmed_failure
          or synctree_fleet_incident_radios{severity="critical", cause!="outage"} offset 5s
          and on (node) synctree_fleet_incident_radios{severity="critical", cause!="outage"} offset 10s)
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} is the cause of an incident; {{ $value }} radios are not locked"
      # A separate alert, because the node that names the region may have one firing already.
      - alert: SynctreeOutage
        expr: max by (node) (synctree_fleet_incident_radios{cause="outage"})
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: "The region of {{ $labels.node }} is down or starting; {{ $value }} radios are not locked"
      - alert: SynctreeLinkUnusable
        expr: max by (node) (synctree_fleet_incident_radios{cause="source_unusable"})
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.node }} cannot use a parent that is healthy" }
      - alert: SynctreeNodeWarning
        expr: >-
          max by (node, cause) (synctree_fleet_incident_radios{cause=~"reference_unusable|unplanned"})
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.node }}: {{ $labels.cause }}; see synctree-fleet status" }
      # These replace the single-node rules for the radios, which Prometheus does not scrape.
      - alert: SynctreeRadioFloorLowered
        expr: synctree_fleet_radio_alarms{alarm="floor_lowered"}
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} radios have a false min_round_trip_ns; run commission" }
      - alert: SynctreeRadioAlarm
        expr: synctree_fleet_radio_alarms{alarm!="floor_lowered"}
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} radios raise {{ $labels.alarm }}; see synctree-fleet status" }
      - alert: SynctreeNodesUnmonitored
        expr: sum(synctree_fleet_nodes{state=~"stale|unmonitored"}) > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} planned nodes have no recent scrape or report" }
      - alert: SynctreeFleetOutdated
        expr: synctree_fleet_snapshot_age_seconds > 60
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The incidents are {{ $value }} s old; the fleet page names the cause" }
      - alert: SynctreeFleetDown
        expr: absent(synctree_fleet_nodes)
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "synctree-fleet serve does not answer, so no incident can alert" }
  # This reads a range of every node's series. One parent can make all of its clients flap.
  - name: synctree-fleet-flapping
    interval: 1m
    rules:
      - alert: SynctreeNodesFlapping
        expr: count(increase(synctree_parent_changes_total[10m]) > 4)
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} nodes change their parent repeatedly; see synctree_parent_changes_total"
