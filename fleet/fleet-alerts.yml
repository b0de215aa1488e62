# `synctree-fleet plan` joins these rules with those of synctree-alerts.yml that concern one node.
groups:
  - name: synctree-fleet
    rules:
      # `for` exceeds one scrape interval, in which a child can be scraped before its failed parent.
      - alert: SynctreeIncident
        expr: max by (node) (synctree_fleet_incident_radios{severity="critical"})
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} is the cause of an incident; {{ $value }} radios are not locked"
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
      - alert: SynctreeNodesUnmonitored
        expr: sum(synctree_fleet_nodes{state="unmonitored"}) > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} planned nodes have no recent scrape" }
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
