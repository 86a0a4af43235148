# Prometheus alert rules for a Driftwood network. Scrape /metrics of the always-on nodes as the job
# "driftwood". Machines vanish all day by design, so no single node's absence is worth an alert.
groups:
  - name: driftwood-promises
    rules:
      - alert: DriftwoodGetsAreLate
        expr: |
          sum(rate(driftwood_api_get_seconds_bucket{status="200",le=~"2|2.0"}[10m]) or rate(driftwood_api_get_seconds_count[10m]) * 0)
            / sum(rate(driftwood_api_get_seconds_count{status=~"200|503"}[10m])) < 0.99
        for: 10m
        labels: {severity: page}
        annotations:
          summary: Under 99% of gets succeed within 2 s.
          action: The dashboard's "Where a get's time goes" says which step is slow.
      - alert: DriftwoodPutsAreRefused
        expr: sum(driftwood_partitions_refusing_puts) / sum(driftwood_partitions) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 1% of the ring cannot take a put.
          action: Look for a campus that is cut off or down. See docs/guide/recovery.md.
      - alert: DriftwoodNeedsAVouch
        expr: sum(driftwood_partitions_awaiting_vouch) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: So many keepers have rebooted at once that absent keys get 503, and puts may too. Time does not end that.
          action: >-
            If a disk was restored, write that machine off first. Then run
            `driftwood authority vouch DIR --no-disk-was-restored --api IP:PORT`. See docs/guide/recovery.md.
      - alert: DriftwoodCannotSayNotFound
        expr: sum(driftwood_partitions_in_doubt) / sum(driftwood_partitions) > 0.01
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Over 1% of the ring answers 503 for absent keys, because keepers are missing.
          action: Bring them back. If they are gone for good, write them off.
      - alert: DriftwoodRepairIsStuck
        expr: driftwood_blobs_at_risk > 0 and increase(driftwood_repaired_copies_total[30m]) == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: A keeper lacks copies and fetches none.
          action: Check its disk, and whether the other holders can be reached.
      - alert: DriftwoodMaintenanceOverBudget
        expr: sum without (part) (rate(driftwood_maintenance_bytes_total[15m])) > 5000
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: A node's upkeep takes over 5 KB/s.
          action: The label "part" says which protocol. A flapping link is the usual cause.

  - name: driftwood-capacity
    rules:
      - alert: DriftwoodShortOfStableMachines
        expr: avg(driftwood_stable_scarce) > 0.5
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Laptops have to keep durable copies.
          action: Add always-on machines, on at least three campuses.
      - alert: DriftwoodStoresAreFilling
        expr: |
          sum(driftwood_disk_bytes{in="store"} and on (instance) driftwood_keeper == 1)
            / sum(driftwood_disk_limit_bytes{in="store"} and on (instance) driftwood_keeper == 1) > 0.55
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: The keepers are over 55% full, so the copies of a lost campus may not fit.
          action: Add machines, or raise --store-size.
      - alert: DriftwoodManyNodesAreDown
        # Labs that have closed for the night are not down, so scrapes count only where no fleet's figures come.
        expr: |
          sum(max by (campus) (driftwood_fleet_machines{state="down"})) / sum(max by (campus, state) (driftwood_fleet_machines)) > 0.2
            or (avg(up{job="driftwood"}) < 0.8 unless on () driftwood_fleet_machines)
        for: 10m
        labels: {severity: page}
        annotations:
          summary: Over a fifth of the lab machines are down.
          action: Look for a campus outage. See docs/guide/recovery.md.

  - name: driftwood-machines
    rules:
      - alert: DriftwoodNodeInTrouble
        expr: driftwood_trouble == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A node reports the trouble {{ $labels.code }}."
          action: Run `driftwood doctor` there.
      - alert: DriftwoodDiskIsRotting
        expr: increase(driftwood_bad_copies_total[1d]) > 3
        labels: {severity: ticket}
        annotations:
          summary: A node keeps finding corrupt copies.
          action: Run `driftwood drain` there, and replace the disk.
      - alert: DriftwoodDiskIsSlow
        expr: rate(driftwood_journal_sync_seconds_total[10m]) / rate(driftwood_journal_syncs_total[10m]) > 0.5
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: A node's syncs take so long that puts pass it over.
          action: Find what else is writing to its disk.
      - alert: DriftwoodCredentialExpiresSoon
        expr: (driftwood_credential_expiry_timestamp_seconds > 0) - time() < 3 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: A node's credential ends within three days and has not been renewed.
          action: Check that `driftwood authority serve` runs, and that the node can reach it.

  # These need /metrics/fleet of one node, or of a few on different campuses, as the job "driftwood-fleet".
  - name: driftwood-health
    rules:
      - alert: DriftwoodBlobsAreLost
        expr: max(driftwood_fleet_finding{code="lost"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Blobs have lost every copy.
          action: "`driftwood authority lost DIR` names them and their courses. Publishing those again mends them."
      - alert: DriftwoodIsFailing
        expr: max by (code) (driftwood_fleet_finding{verdict="failing",code!="lost"})
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Some gets or puts fail ({{ $labels.code }}).
          action: "`driftwood health` says why, and what to do."
      - alert: DriftwoodCampusIsDown
        expr: max by (campus) (driftwood_fleet_machines{state="down"}) > max by (campus) (driftwood_fleet_machines{state=~"up|closed"})
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Most lab machines of {{ $labels.campus }} are down.
          action: Check the power and the link there.
      - alert: DriftwoodBlobsHaveOneCopy
        expr: min(driftwood_fleet_blobs{copies="1"} and ignoring (copies) driftwood_fleet_missed_ratio < 0.5) > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: Blobs are down to their last copy, and repair has not ended that.
          action: Switch nothing off. Bring machines back, or add some with room.
      - alert: DriftwoodHealthIsIncomplete
        expr: min(driftwood_fleet_missed_ratio) > 0.01 or max(up{job="driftwood-fleet"}) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Part of the fleet is not being counted, so a loss there would go unseen.
          action: Run `driftwood doctor` on the nodes that are scraped, and look for an overload.
