# Defects

One file for each defect, by file name. The [known issues](../../docs/known-issues.md) list those that are open.

## The daemon and its tools

- [An adoption left false sets in the clients](adoption-does-not-withdraw.md)
- [An adoption kept the clients' calibrations](adoption-keeps-clients-calibration.md)
- [Alerts did not fire for conditions that they name](alerts-that-never-fire.md)
- [A cross build broke every later native build](arm64-breaks-native-build.md)
- [Authentication hid a duplicate clock identity](authentication-hides-duplicate-identity.md)
- [An old backup brought back a discarded calibration](backup-restores-discarded-measurements.md)
- [A blocked drain made a branch relay flap](blocked-drain-flaps-branch-relay.md)
- [The bound lagged behind a ramp that the node had detected (fixed in part)](bound-lags-behind-ramp.md)
- [A calibration matched every route between `min_round_trip_ns` and its own](calibration-matches-shorter-route.md)
- [One queued exchange selected the calibration of a longer route](calibration-of-wrong-route.md)
- [A running link kept its calibration after a reroute](calibration-outlasts-reroute.md)
- [A calibration outlived its contradiction by GNSS](calibration-outlives-contradiction.md)
- [A calibration was stored under the round trip of another route](calibration-stored-under-other-route.md)
- [Centering follows a set that grows faster than the clock may slew (open)](centering-follows-unreachable-target.md)
- [A grandmaster followed a receiver to a wrong second](changed-second-steps-grandmaster.md)
- [`check-config` accepted a node that never locks](check-config-accepts-unlockable-node.md)
- [`check-config` accepted a wander limit that allows no lock](check-config-omits-exchange-period.md)
- [`check-config` refused a node that locks](check-config-refuses-lockable-node.md)
- [The chrony output made a grandmaster its own reference](chrony-output-loop.md)
- [A sample for chronyd ignored a possible PHC jump](chrony-sample-ignores-jump.md)
- [A cleared adjustment under a stopped daemon counted as a reset](cleared-adjustment-counts-as-reset.md)
- [A grandmaster did not lock after the almanac corrected its receiver](cold-start-never-locks-after-almanac.md)
- [The documented recovery from a restored `.utc` file failed after the first start](configured-offset-after-restored-utc-file.md)
- [A false edit that packets contradicted still gives a false bound](contradicted-false-edit.md)
- [A converted timestamp's bound omitted a covered jump](converted-timestamp-misses-jump.md)
- [A corrected declaration about the PHC's driver revoked nothing](corrected-driver-limit-revokes-nothing.md)
- [A grandmaster's corrected limit covered only 15 s of its holdover](corrected-limit-omits-holdover.md)
- [A corrected limit still narrowed the bound](corrected-limit-stays-proven.md)
- [A covered PHC reset stepped time back within an epoch](covered-reset-steps-back-within-epoch.md)
- [A restarted client dropped every signed Announce of ptp4l](crash-rejects-signed-announce.md)
- [A relay refused its grandmaster after its parent's step in an outage](cut-off-relay-narrows-checkpoint.md)
- [The daemon took its own state from a damaged page](daemon-reads-back-damaged-page.md)
- [Readers and a starting daemon believed a damaged page](damaged-page-reads-as-valid.md)
- [The successor of a damaged page started at epoch 0](damaged-page-repeats-epoch.md)
- [A damaged key name in the state file was read as a default](damaged-state-key-is-accepted.md)
- [A declared UTC offset outlasted an announced leap second](declared-utc-offset-ignores-leap.md)
- [A default leap second count passed after a negative leap second](default-count-after-negative-leap.md)
- [An Announce that ptpd deferred ended the lock](deferred-ptpd-announce-ends-lock.md)
- [A deleted control socket never returned](deleted-control-socket-ends-reference.md)
- [The denials of a second start omitted the revoked error](denial-of-second-start-omits-revoked-error.md)
- [A denial cannot pass on a refutation of over 256 s](denial-omits-large-refutation.md)
- [No critical alert showed a refused receiver](dispute-alert-misses-receiver.md)
- [A dispute outlasts the repair beside an asymmetric link (open)](dispute-outlasts-repair-on-asymmetric-link.md)
- [A standby that could not keep a lock counted as usable](drain-moves-client-to-over-budget-standby.md)
- [`drain` timed out in a ring](drain-never-ends-in-ring.md)
- [`drain` waited for a client that took no time from the node](drain-waits-for-gnss-client.md)
- [A drift that began between two pulses gave a false bound](drift-between-pulses.md)
- [Drift hid a part of a covered jump](drift-hides-part-of-jump.md)
- [A copy of an Announce from before a third party's restart locked its client](duplicate-announce-after-restart.md)
- [A late copy of a reply to the previous process counted as a new exchange](duplicate-reply-after-restart.md)
- [A duplicated Delay_Req shortened a measured delay](duplicate-request-shortens-delay.md)
- [Tests that had been eased after a failure](eased-tests.md)
- [The end of an undetected fault costs the lock (open)](end-of-undetected-fault.md)
- [The test of two grandmasters after excess drift depended on its seed](excess-drift-test-depended-on-its-seed.md)
- [An existing group failed the installation](existing-group-fails-installation.md)
- [Subscribers that had exited blocked new subscriptions](exited-subscribers-block-subscriptions.md)
- [Failed sends mismatched or discarded transmit timestamps](failed-sends-mismatch-timestamps.md)
- [Random send failures cost all clients their transmit timestamps](failed-sends-starve-healthy-radio.md)
- [A failover ended a disagreement](failover-ends-disagreement.md)
- [A false leap second changed the UTC offset permanently](false-leap-step-is-permanent.md)
- [A very low or high `max_offset_ppb` let a slew exceed 100 ppm](false-max-offset-slews-too-fast.md)
- [Surveys at 128 Hz unlock a chain with kernel timestamps (open)](faster-survey-unlocks-kernel-chain.md)
- [A restart of the feeder accepted a changed second](feeder-restart-accepts-changed-second.md)
- [A cooling fibre unlocked a surveyed link](fibre-cooling-unlocks-surveyed-link.md)
- [The first boot of an image enabled both feeders](first-boot-enables-feeders.md)
- [A receiver's first lock waited for links that could not narrow](first-lock-waits-for-wide-links.md)
- [An application's own bus error looped forever](foreign-sigbus-hangs-application.md)
- [One request caused Sync at the full rate for 300 s](forged-request-sync-duration.md)
- [With `tstamp_allow_data = 0`, send failures ended all transmit timestamps](frame-reports-lose-all-timestamps.md)
- [On a full disk, a deletion lost a later refusal](full-disk-deletion-loses-later-refusal.md)
- [On a full disk, a start restored a corrected UTC offset](full-disk-keeps-wrong-utc-offset.md)
- [A full disk lost a refusal](full-disk-loses-refusal.md)
- [The full-size live run no longer fitted 32 cores](full-size-run-saturates-cores.md)
- [Gaps in the first version of refusals and revocation](gaps-in-refusal-and-revocation.md)
- [`--utc-offset-s` overrode the count from which the receiver derived UTC](gpsd-default-leap-count.md)
- [The feeder miscounted gpsd's reports](gpsd-reports-miscounted.md)
- [gpsd 3.22 reports no pulse after a date in the future](gpsd-withholds-pulses.md)
- [A grandmaster that was off during a leap second served TAI 1 s off](grandmaster-off-during-leap-second.md)
- [A restarted grandmaster forgot its UTC offset, its corrections and a possible step](grandmaster-restart-forgets-reference-history.md)
- [A client had separate grants on each interface](grant-key-includes-interface.md)
- [A restarted set cleared a suspect, and a repaired source stayed one](grown-set-clears-suspect.md)
- [An edit of `holdover_budget_ns` left a false bound](holdover-budget-revokes-too-little.md)
- [Holdover ignored the offset that ended the lease](holdover-ignores-measured-offset.md)
- [A pause or an outage counted toward a horizon](horizon-counts-unobserved-time.md)
- [An implicit grant halved ptp4l's Sync rate](implicit-grant-halves-sync-rate.md)
- [An impossible UTC offset outlasted its report](impossible-utc-offset-outlasts-its-report.md)
- [Replies to a global IPv6 address left on the wrong interface](ipv6-reply-follows-preferred-route.md)
- [The error of a cleared adjustment left the bound 15 ms early](jump-error-dropped-before-activation.md)
- [The kernel source ignored the PLL's pending offset](kernel-reference-ignores-pending-offset.md)
- [Holdover missed a wrong pulse while the daemon was stopped](last-pulse-is-lost-while-daemon-is-down.md)
- [Holdover ignored the frequency that the last pulse left](last-pulse-leaves-frequency-error.md)
- [A silent fault that the packets prove is noticed late or never (partly fixed)](late-detection-of-silent-faults.md)
- [Late grants kept a third party's Announce at 1 Hz](late-grants-keep-slow-announce.md)
- [A lock can take over 30 s (open)](late-locks.md)
- [A late miss of the checkpoint cost a second horizon](late-miss-repeats-horizon.md)
- [Replies that were 0.6 s late counted as lost](late-replies-count-as-lost.md)
- [Late RMC sentences stepped the PHC of a grandmaster](late-rmc-steps-phc.md)
- [A leap second put nodes on the system clock 1 s off](leap-second-with-fixed-options.md)
- [Clients stayed locked for 4.25 s after a relay's last pulse](lease-outlasts-local-reference.md)
- [A lease outlasted a suspend of the grandmaster's host](lease-outlasts-suspend.md)
- [A source that failed just before a leap second left the old offset valid](lease-outlasts-utc-report.md)
- [An adjustment left in an unsteered PHC made the bound false](leftover-phc-adjustment.md)
- [A 0.6.0 state file matched any configuration until the upgraded node locked](legacy-state-file-outlives-upgrade.md)
- [A link flap counted as a reset of a steered PHC](link-flap-resets-steered-clock.md)
- [The live checker skipped reads after a cleared adjustment](live-checker-skips-cleared-adjustment.md)
- [Heavy load hid a calibrated link's change to a longer route](load-hides-reroute.md)
- [A node on its local reference kept a parent's old UTC offset as valid](local-reference-freezes-utc-offset.md)
- [A power cycle or an oscillator reset cleared a lone suspect](loss-of-time-clears-suspect.md)
- [At 1 Hz below a third party, one lost exchange ended the lock](lost-exchange-ends-third-party-lease.md)
- [A parent that lost its files hid a corrected limit](lost-files-hide-revocation.md)
- [The successor of a deleted page repeated an epoch](lost-page-repeats-epoch.md)
- [A restart lost the subscribers of the management socket](management-subscribers-lost-at-restart.md)
- [One client's unread responses blocked the management socket](management-unread-responses.md)
- [Two processes that shared a monitor consumed each other's events](monitor-shared-after-fork.md)
- [The decoder accepted a negative confirmed radius](negative-confirmed-radius.md)
- [A declared UTC offset outlasted a negative leap second](negative-leap-second-of-utc-parent.md)
- [A new identity ended a grandmaster's holdover](new-host-name-ends-grandmaster-holdover.md)
- [A relay with a wrong grandmaster takes a correct relay's radios off the air](objection-from-wrong-grandmaster.md)
- [The feeder's old options replaced the offset that the operator had reported](old-options-undo-reported-offset.md)
- [Nodes of 0.6.0 report a dispute after a harmless revocation (open)](old-release-disputes-after-revocation.md)
- [A false branch won the vote when the grandmaster failed](one-branch-wins-in-outage.md)
- [One late pulse took a node off its local reference for 15 s](one-late-pulse-drops-lock.md)
- [One short stall unlocked a chain](one-short-stall-unlocks-chain.md)
- [A one-way failure made a node reset its own PHC](one-way-failure-resets-own-phc.md)
- [The packages' directories followed the builder's umask](package-modes-follow-umask.md)
- [A page or an old checkpoint file kept a time that a corrected limit had proved](page-outlives-its-limits.md)
- [A change of parent just after the first lock cost the lock](parent-change-after-first-lock.md)
- [An unreachable next hop made a node reset its own PHC](parent-failure-resets-own-phc.md)
- [`parent.interface` was ignored with a specific address](parent-interface-ignored.md)
- [After the removal of a parent, a relay in holdover narrows nothing](parent-removal-ignores-holdover-relay.md)
- [A signed CANCEL of only Sync or Announce was acknowledged but ignored](partial-signed-cancel-is-ignored.md)
- [A changeable route has no lock after a partition in a GNSS outage](partition-on-changeable-route.md)
- [A pause was reported as an oscillator jump](pause-reported-as-oscillator-jump.md)
- [A wrong pulse counted only from its late report](paused-feeder-leaves-false-bound.md)
- [A permissive server stopped ptp4l 3.1.1](permissive-server-stops-ptp4l-client.md)
- [phc2sys followed the PHC of a dead daemon](phc2sys-follows-after-crash.md)
- [phc2sys missed a lock, and followed a reset PHC](phc2sys-misses-lock.md)
- [`poll_interval_ms` limited the Sync rate](poll-interval-limits-sync-rate.md)
- [Drift during a preempted PHC read counted as a reset](preempted-read-counts-as-reset.md)
- [No lock after a link flap of a ptp4l parent](ptp4l-parent-never-resumes.md)
- [A ptp4l relay on software timestamps gave a lock 37 s off](ptp4l-relay-stamps-utc.md)
- [ptp4l got nothing for minutes after a crash of its server](ptp4l-unserved-after-server-crash.md)
- [ptp4l waits for the CANCEL backoff](ptp4l-waits-for-cancel-backoff.md)
- [A radio locked 37 s off after ptpd cleared its valid flag](ptpd-clears-valid-flag.md)
- [ptpd could hang in a test](ptpd-client-hangs-in-test.md)
- [ptpd steps by 37 s when the UTC offset becomes invalid (a limit)](ptpd-ignores-invalid-utc-offset.md)
- [ptpd kept slow rates after a restart of its relay](ptpd-keeps-slow-rates-after-relay-restart.md)
- [A radio locked 37 s off below ptpd](ptpd-without-valid-flag.md)
- [The feeder misjudged a pulse that ts2phc got late](pulse-event-after-rmc.md)
- [Pulses of another PHC were accepted](pulses-of-another-phc.md)
- [A purge failed if the state directory was a mount point](purge-fails-on-state-mount.md)
- [A purge left the feeders' unit links](purge-leaves-feeder-links.md)
- [Pulses from before a PHC jump removed its cover](queued-pulse-narrows-bound-after-jump.md)
- [A renewal from before a PHC reset was applied after it](queued-renewal-survives-phc-reset.md)
- [A ramp that is undone under a stopped daemon leaves its only parent refused (open)](ramp-undone-while-stopped-refuses-parent.md)
- [`raw_requests` served a client that the firewall blocked](raw-requests-bypass-input-firewall.md)
- [`raw_requests` lost every Delay_Req on some interfaces](raw-requests-never-arrive.md)
- [The unit never started on a read-only image](read-only-disk-prevents-first-start.md)
- [A reader that a child inherited into another time namespace gave wrong time](reader-inherited-into-time-namespace.md)
- [A reader without the kernel's boot id could not open the page](reader-needs-boot-id.md)
- [A client refused a relay that rebooted with a corrected offset](rebooted-correction-is-refused.md)
- [A rebooted parent's denial revoked nothing, or too little](rebooted-parent-hides-revocation.md)
- [A third-party client's recorded Signaling could evict it](recorded-cancel-works-after-restart.md)
- [A parent was lost when its interface was created again](recreated-parent-interface-is-lost.md)
- [A reference loss between two renewals gave clients a false bound or a falseticker](reference-loss-between-renewals.md)
- [The bound did not grow between the last renewal and the lease's expiry](reference-loss-until-lease-expiry.md)
- [A refusal waited up to 2 s for its save](refusal-waits-for-state-poll.md)
- [A holdover stayed narrow after NTP had refuted its second](refused-second-leaves-narrow-holdover.md)
- [A restart or a jump forgot a refuted floor](refutation-ends-with-link.md)
- [Three gaps in the check of a second against NTP](refuted-second-is-not-revoked.md)
- [A relay's CANCEL ended its ptp4l parent's service](relay-cancels-its-ptp4l-parent.md)
- [A calibration of 0.6.0 verified a longer route, and not its own](release-calibration-is-not-recognized.md)
- [A reload forgot suspects](reload-forgets-suspects.md)
- [A reload kept the calibration of a parent that had not answered](reload-keeps-calibration-of-silent-parent.md)
- [A reload left grantees with their old rank or worker](reload-leaves-grantees-unchanged.md)
- [A reload could miss a new leap table for a minute](reload-misses-leap-table.md)
- [The first lock after a PHC reset changed the error by more than 100 ppm](relock-after-phc-reset-steps.md)
- [The wait before a re-lock omits a cleared adjustment](relock-ignores-covered-error.md)
- [A removed source's false time stayed in the bound](removed-source-keeps-false-bound.md)
- [A renewal delayed a publication beyond the budget](renewal-delays-publication.md)
- [A client keeps refusing a relay that was reset and repaired (open)](repaired-relay-stays-refused.md)
- [Timestamps of a repeated second were used](repeated-second-of-utc-parent.md)
- [A page for another oscillator repeated the epoch](replaced-page-repeats-epoch.md)
- [`replay` computed round trips without the client's frequency offset](replay-client-frequency-offset.md)
- [`replay` counted an outage within a queue as queue-free time](replay-outage-counted-as-queue-free.md)
- [`replay` rejected a decimal comma in an ignored column](replay-splits-at-every-separator.md)
- [Peers replaced each other's nonce](replay-state-has-the-wrong-key.md)
- [`replay` rejected tab-separated rows with an empty first or last field](replay-tab-empty-field.md)
- [`replay` read truncated decimal seconds as a timestamp](replay-truncated-decimals.md)
- [A truncated row gave `replay` a hugely negative round trip](replay-truncated-row.md)
- [`replay` could not read a capture of a two-port tap](replay-two-port-tap.md)
- [`replay` suggested a window that a recorded queue outlasts](replay-window-ignores-lost-exchanges.md)
- [A replayed Announce hid a third party's reference loss](replayed-announce-hides-reference-loss.md)
- [Replies in progress at a PHC reset carried wrong timestamps](replies-in-progress-at-phc-reset.md)
- [The report showed no fault for a violation](report-omits-earlier-fault.md)
- [A copy of a Delay_Req that outlasted its grant gave a wrong timestamp](request-copy-outlasts-grant.md)
- [A backward reset made a locked page read as free-running](reset-after-first-lock-reads-free-running.md)
- [`reset-clock` on a relay kept its clients' calibrations](reset-clock-does-not-revoke.md)
- [A reset at the end of a ramp left the grandmaster refused](reset-forgets-refused-rate.md)
- [A restarted daemon did not recognize its own calibrated route (open again)](restart-does-not-recognize-calibrated-route.md)
- [A restart forgot that NTP had refuted the receiver](restart-forgets-refused-second.md)
- [A restart forgot suspects and covers](restart-forgets-suspects.md)
- [A start restored a survey or calibration that had been discarded](restart-restores-discarded-measurements.md)
- [A grandmaster that restarted below a wrong NTP server left class 6](restart-under-wrong-ntp.md)
- [A restarted client could not compare its parent's limits](restarted-client-forgets-parent-digest.md)
- [After the documented restore, a relay's clients kept the time of a withdrawn limit](restore-keeps-withdrawn-time.md)
- [A restore of the page and both files hid a corrected limit (partly open)](restored-files-hide-later-limit.md)
- [A start combined files of different ages](restored-files-of-different-ages.md)
- [A restored `.utc` file brought back a corrected UTC offset](restored-utc-file-returns-offset.md)
- [A resumed grandmaster served class 6 after its lease had expired](resumed-grandmaster-serves-expired-reference.md)
- [A returning daemon dropped a 2 µs jump that readers had covered](returning-daemon-drops-small-jump.md)
- [A revocation circled in a mesh for ever](revocation-circles-in-mesh.md)
- [A revocation did not cover a false delay_asymmetry_ns](revocation-omits-declared-asymmetry.md)
- [A client's bound missed its relay's corrected offset](revocation-omits-distance-to-earlier-time.md)
- [Silence after a revocation raised a dispute](revocation-raises-false-dispute.md)
- [Revoked time returned through a ring](revoked-time-returns-through-ring.md)
- [A rollback to 0.6.0 made a steered page stale](rollback-fails-steered-reads.md)
- [A resumed root extended its lock before it read the loss of its reference](root-renews-lock-on-resume.md)
- [A relay's earlier lease travelled under another grandmaster's identity](root-serves-earlier-lease.md)
- [The end of a gradual queue ended a calibration](route-range-follows-gradual-queue.md)
- [A loaded link verified the wrong route, and not the right one (partly open)](route-range-follows-scatter.md)
- [A healthy receiver did not update a route that had warmed under load](route-range-stays-stale-after-warming.md)
- [Calibrated routes within the link's jitter counted as one](routes-within-jitter-count-as-one.md)
- [A second request lifts the limit on Sync](second-request-lifts-sync-limit.md)
- [A second PHC reset is missed](second-reset-is-missed-by-new-forecast.md)
- [A second revocation restored a cut-off relay](second-revocation-restores-cut-off-relay.md)
- [A step soon after a re-lock was accepted](second-step-accepted.md)
- [An upgrade after a rollback ended a grandmaster's holdover](second-upgrade-ends-grandmaster-holdover.md)
- [Several phase faults in a ring](several-phase-faults.md)
- [A client of ptp4l 3.1.1 with over 64 clients lost its lock every 1.9 s](shared-announce-counter-ends-lock.md)
- [Short pauses along a chain extended its lease](short-pauses-add-up.md)
- [A signal killed the daemon after an ignored state file](signal-kills-daemon-after-ignored-state-file.md)
- [A signed ptp4l standby stayed unusable](signed-ptp4l-standby-stays-unusable.md)
- [Silence or a failover decided a dispute](silence-decides-dispute.md)
- [A fast slew ignored a rate beyond the declared limit](slew-ignores-rate-beyond-limit.md)
- [Slow PHC reads cause false jumps](slow-phc-read-causes-false-jumps.md)
- [Slow PHC reads caused false jumps, and hid a second reset](slow-phc-reads-keep-a-young-forecast.md)
- [A slow ramp after a partition](slow-ramp-after-partition.md)
- [A slow read hid a jump of the PHC](slow-read-hides-jump.md)
- [A server denied its clients long after an overload](slow-readmission-after-shared-core.md)
- [Infrequent renewals kept surveyed clients from locking](slow-renewals-prevent-lock.md)
- [A server removed a slow standby between its requests](slow-standby-is-removed.md)
- [A PHC jump that the host clock proved was ignored](small-phc-jump-is-ignored.md)
- [A small PHC reset, or one under a stopped daemon, gave a false bound](small-phc-reset-is-missed.md)
- [A relay that had not yet seen a spoof narrowed a radio's bound](spoof-seen-by-one-relay.md)
- [One outdated Announce renewed a third party's lease](stale-announce-renews-lease.md)
- [A stale UTC offset became valid on the second day after a leap second](stale-leap-flag-is-valid.md)
- [The flag of a past leap second was ignored beside an impossible UTC offset](stale-leap-flag-with-impossible-offset.md)
- [A stalled checker reports locks that had ended (only in void runs)](stalled-checker-extends-locks.md)
- [On a stalled disk, an applied reload looked like a failed one](stalled-disk-reload-reported-as-failed.md)
- [A standby's recreated interface stopped the relay](standby-interface-stops-relay.md)
- [A standby's frequency fault cuts the relative bound (a limit)](standby-step-cuts-relative-bound.md)
- [A steered node waited twice for a majority](steered-first-lock-waits-twice.md)
- [A test read a steered PHC's frequency during its alignment](steered-frequency-test-read-a-transient.md)
- [After a jump of a steered PHC, later timestamps are refused (open)](steered-jump-refuses-later-timestamps.md)
- [A steered node without room for its output's peak never locked](steered-node-never-locks.md)
- [A steered node started at the adjusted PHC's time](steered-node-starts-at-adjusted-time.md)
- [Raw time left its range after a steered PHC was reset to zero](steered-phc-reset-to-zero.md)
- [A steered relay served while readers saw holdover](steered-relay-serves-before-lock.md)
- [A restart made recent timestamps of a steered PHC unconvertible](steered-restart-refuses-timestamps.md)
- [The state of a steered node flapped at 16 Hz](steered-state-flaps.md)
- [A repaired grandmaster's step stayed covered for an hour](step-stays-covered-after-a-restart.md)
- [A stopped PHC failed the reads of a page that never locked](stopped-phc-fails-free-running-reads.md)
- [Three pulses qualified a receiver that had stopped](stopped-receiver-qualifies.md)
- [Stored samples made a third party a falseticker](stored-samples-of-a-third-party.md)
- [A restored survey selected the old calibration on a slightly longer route](stored-survey-selects-old-calibration.md)
- [A small sudden fall of the round trip broke a link at every exchange](sudden-fall-breaks-link-for-ever.md)
- [A calibration outlasted a route that was longer within the survey's margin](survey-misses-slightly-longer-route.md)
- [A survey took a queue for the floor](survey-takes-queue-for-floor.md)
- [A Sync from after a reference loss was used under an earlier reply's status](sync-used-under-earlier-status.md)
- [A system clock that followed the receiver confirmed its wrong second](system-clock-confirms-its-own-receiver.md)
- [A `system_clock` grandmaster ignored an emptied `.utc` file](system-clock-ignores-emptied-utc-file.md)
- [A refusal by the system clock outlasted its cause](system-clock-refusal-is-latched.md)
- [A restart just after a leap second applied it twice](system-clock-restart-applies-leap-twice.md)
- [A `system_clock` grandmaster trusted an offset that was stored as unknown](system-clock-trusts-unknown-offset.md)
- [A system timestamp from before a backward step was converted](system-timestamp-before-backward-step.md)
- [An edit of `tai_offset_s` excused a grandmaster's step](tai-offset-edit-excuses-step.md)
- [A step behind one third-party relay was adopted](third-party-relay-step-is-adopted.md)
- [Two kinds of a third party's timestamps were used without a later Announce](third-party-unconfirmed-timestamps.md)
- [A grandmaster under a CPU quota served no holdover](throttled-grandmaster-loses-holdover.md)
- [Lowering `max_asymmetry_ns` cost the lock](tightened-path-limit-drops-lock.md)
- [A tighter `max_offset_ppb` discarded the state file](tighter-offset-discards-state-file.md)
- [A timestamp from before the first lock was converted](timestamp-before-first-lock.md)
- [Timestamping that a driver switched off stayed off](timestamping-stays-disabled.md)
- [The correction of a wrong clock undid a true leap second](true-leap-is-undone.md)
- [A truncated page killed a thread that blocks signals](truncation-kills-reader-with-blocked-signals.md)
- [The ts2phc unit never locked with linuxptp 4.2, or locked 1 s off](ts2phc-4-without-cap-sys-time.md)
- [A late NMEA sentence put a grandmaster 1 s off](ts2phc-late-nmea.md)
- [A leap second or one late pulse of ts2phc unlocked a grandmaster](ts2phc-leap-second-ends-lock.md)
- [The feeder dropped valid pulses of ts2phc silently](ts2phc-log-not-recognized.md)
- [The feeder trusted ts2phc options and lines that it did not understand](ts2phc-options-and-unknown-lines.md)
- [The ts2phc unit dropped ts2phc's errors](ts2phc-stderr-not-piped.md)
- [A reset that undid over 10 ms of drift decreased time between two readers](undone-drift-decreases-time.md)
- [An unknown driver was assumed to keep its frequency adjustment](unknown-driver-clears-adjustment.md)
- [An unknown driver keeps the transmit gate closed (a limit)](unknown-driver-keeps-gate-closed.md)
- [A parent that gave no time hid its revocation](unlocked-parent-hides-revocation.md)
- [A replayed or foreign CANCEL evicted a standard client](unmatched-cancel-evicts-client.md)
- [Drift that load or a partition hides ends a calibration (a limit)](unobserved-drift-ends-calibration.md)
- [A step of 1 s was misjudged after an outage](unobserved-step-after-leap-second.md)
- [Unreachable clients stalled a server with one timestamp slot](unreachable-clients-stall-paced-server.md)
- [An unrelated revocation ended a refusal](unrelated-revocation-ends-refusal.md)
- [An adjustment that was cleared at an unreported link change was not in the bound](unreported-link-change.md)
- [A subscription was confirmed and never notified](unsupported-subscription-is-confirmed.md)
- [An upgrade gave no warning of a key file that the daemon cannot read](upgrade-check-misses-unreadable-key.md)
- [An upgrade from 0.6.0 ended a grandmaster's holdover](upgrade-ends-grandmaster-holdover.md)
- [An upgrade in a GNSS outage lost a calibration](upgrade-loses-calibration.md)
- [An upgrade on a full disk deleted a valid 0.6.0 state file](upgrade-on-full-disk-deletes-state-file.md)
- [A failed write or read of the `.utc` file lost a leap second](utc-file-failures.md)
- [A wrong date, or a start near midnight, left the UTC offset unknown](utc-offset-stays-unknown.md)
- [A parent on UTC was converted with the offset from before a leap second](utc-parent-keeps-leap-flag.md)
- [A UTC offset stayed valid across a leap second that the node missed](utc-stays-valid-across-missed-leap-second.md)
- [A minority's UTC offset was published as valid](utc-vote-misses-parents.md)
- [`max_asymmetry_ns` was cut to half of the round trip around a `delay_asymmetry_ns`](wide-asymmetry-limit-is-clamped.md)
- [A local reference over the budget replaced a usable parent](wide-reference-replaces-parent.md)
- [A local reference over the budget was reported as active beside the parent](wide-reference-reported-active.md)
- [A wide standby made a refusal permanent](wide-standby-stops-adoption-timeout.md)
- [Worker threads granted service after a PHC reset](workers-grant-after-phc-reset.md)
- [Worker threads served the timestamps of a reset PHC](workers-serve-reset-phc.md)
- [A wrong correction ended a refusal](wrong-correction-ends-refusal.md)
- [A receiver that was whole seconds off gave a lock](wrong-second-of-a-receiver.md)

## The fleet

- [`allow_mutable` did not match the links in use](fleet-allow-mutable.md)
- [`--apply` could not install a changed oscillator limit](fleet-apply-cannot-restart.md)
- [A restored backup undid revocations](fleet-backup-undoes-revocation.md)
- [The plan gave the bound of a standby](fleet-bound-of-unused-parent.md)
- [An outdated calibration was never replaced without `--apply`](fleet-calibration-needs-apply.md)
- [A survey was declared with the calibration of a longer route](fleet-calibration-of-longer-route.md)
- [A declared calibration outlived a link above it](fleet-calibration-outlives-upstream-link.md)
- [A calibration was recorded below a withdrawn `delay_asymmetry_ns`](fleet-calibration-under-withdrawn-asymmetry.md)
- [`commission` lowered a class's own minimum](fleet-class-minimum-lowered.md)
- [A class's corrected minimum stayed declared](fleet-class-minimum-recorded-as-survey.md)
- [`commission` reverted a concurrent `plan`](fleet-concurrent-commands.md)
- [Configurations named a key that had been rotated out](fleet-constant-key-id.md)
- [A dead standby hid a node that was over the budget below a healthy parent](fleet-dead-standby-hides-slewing-node.md)
- [The default interface was declared the survey of another](fleet-default-interface-inherits-survey.md)
- [The demo ended without warning, and named a deleted log](fleet-demo-deletes-log.md)
- [The prediction ignored keys that widen the bound](fleet-ignored-link-keys.md)
- [A node inherited the survey of its address](fleet-inherited-survey.md)
- [Inventory rows and a column were dropped silently](fleet-inventory-misread.md)
- [A discarded calibration was recorded again from the running node](fleet-live-calibration-declared-again.md)
- [A longer route was judged by the class, not by the link](fleet-longer-route-misjudged.md)
- [A missing key was replaced silently](fleet-missing-key-replaced.md)
- [A node that lacked a planned parent was not pending](fleet-missing-parent-not-pending.md)
- [A standby that the node lacked was shown as healthy](fleet-missing-standby-shown-healthy.md)
- [The fleet's monitoring omitted flapping and a lasting frequency check](fleet-omits-flapping-and-frequency-check.md)
- [Status believed samples of the last five minutes](fleet-outdated-samples.md)
- [`plan` wrote a configuration that the daemon rejects](fleet-oversized-configuration.md)
- [The page hid or misreported errors](fleet-page-errors.md)
- [The tree drew a chain that a node did not follow](fleet-page-false-chain.md)
- [The page stayed "Healthy" while its server hung](fleet-page-healthy-without-reply.md)
- [The history hid gaps and changed its past](fleet-page-history.md)
- [Left moved the slider to a later time](fleet-page-slider.md)
- [Radios beyond the first 200 could not be reached](fleet-page-unreachable-radios.md)
- [The plan ranked parents without clockAccuracy](fleet-parent-accuracy-ignored.md)
- [`plan` accepted 16 parents beside a receiver](fleet-parent-limit-with-receiver.md)
- [A failed write left a partial directory](fleet-partial-writes.md)
- ["0 pending", although a node lacked its declarations](fleet-pending-was-remembered.md)
- [`plan` omitted the growth between lease renewals](fleet-plan-omits-renewal-growth.md)
- [`plan` predicted too narrow a bound for a crystal](fleet-prediction-omits-publication-latency.md)
- [`plan` predicted too narrow a bound for a deep drifting chain](fleet-prediction-omits-relay-latency.md)
- [Edits of prometheus.yml were discarded](fleet-prometheus-edits-discarded.md)
- [A 0.6.0 node without a recorded survey was never pending](fleet-released-daemon-never-pending.md)
- [The refuted links of a 0.6.0 daemon restarted together](fleet-released-daemon-restarts-links-together.md)
- [Two 0.6.0 relays of a ring defer each other's corrected limit (open)](fleet-released-ring-defers-correction.md)
- [A 0.6.0 server changed its interface under its clients' surveys](fleet-released-server-changes-interface.md)
- [An unbound node was declared the survey of its former interface](fleet-removed-interface-inherits-survey.md)
- [A resumed roll-out restarted a radio's second relay](fleet-resumed-rollout-restarts-second-parent.md)
- [A roll-out kept the survey of a former interface on one link](fleet-retained-survey-of-old-interface.md)
- [A withdrawn limit on a ring's uplink makes the nodes below hold over](fleet-ring-withdrawal-holds-over.md)
- [`--apply` was told to reload a changed role](fleet-role-change-reloaded.md)
- [A roll-out kept a false limit while another relay was down](fleet-rollout-defers-correction.md)
- [A roll-out removed a moved radio from its only parent](fleet-rollout-disconnects-moved-client.md)
- [A roll-out removed a readdressed or unscraped radio from its only parent](fleet-rollout-disconnects-unscraped-client.md)
- [One reload restarted every link of a node](fleet-rollout-restarts-every-link.md)
- [A roll-out restarted a radio's first relay while the second was down](fleet-rollout-restarts-first-parent.md)
- [A roll-out switched authentication on some nodes only](fleet-rollout-switches-authentication.md)
- [The scenario commissioned links that `commission` never changes](fleet-scenario-commissions-every-link.md)
- [Series of another address described a node](fleet-series-of-another-address.md)
- [A server changed its interface while its clients still declared their surveys](fleet-server-interface-precedes-withdrawal.md)
- [`commission` reported an interface as adopted that the plan already had](fleet-spurious-interface-notice.md)
- [A dead standby absorbed another outage](fleet-standby-hides-incident.md)
- [Status omitted alarms, drains and an unusable receiver](fleet-status-omits-alarms.md)
- [`commission` exited with 0 while a "possibly longer" link surveyed](fleet-success-during-route-survey.md)
- [The old survey of a stopped parent was declared](fleet-survey-of-silent-link.md)
- [A survey outlasted its timestamping and its limits](fleet-survey-outlasts-timestamping.md)
- [The plan directory needed the original delay trace](fleet-trace-outside-directory.md)
- [An unchanged route was listed as longer around its calibration](fleet-unchanged-route-listed-as-longer.md)
- [An unchanged link with a 0.6.0 survey stayed "longer"](fleet-unchanged-route-stays-longer.md)
- [Undoing a tighter limit cost the surveys](fleet-undone-tighter-limit.md)
- [A measurement of a 0.6.0 daemon was recorded under limits that it did not have](fleet-unverifiable-measurement.md)
- [A pending declaration was applied without a check](fleet-unverified-pending-declaration.md)
- [A calibration outlasted the limits that it includes](fleet-withdrawn-calibration.md)

## The lab

- [The checker excused failures that a node could avoid (open in part)](checker-excuses.md)
- [The checker reported a true bound as false](checker-interpolates-across-frequency-step.md)
- [The simulator did not check the update that covers a jump](checker-skipped-update-at-jump.md)
- [The lab confirmed each lease until the next scheduled loss](lab-confirms-lease-until-the-loss.md)
- [The sweep drew nothing that operators and drivers do](sweep-omits-operations.md)
