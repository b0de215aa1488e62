# Journal

One file for each decision: the problem, the options with their numbers, and the wrong guesses. Figures are of the code at that time.
[bugs/](bugs/README.md) has one file for each defect.

## The bound

- [One trusted core for the bound](trusted-core.md)
- [The oracle, and tests at the limits](oracle.md)
- [The bound of a deep chain](chain-bound.md)
- [Premises in place of revocation events](premises.md)
- [The last six wrong times](last-wrong-times.md)
- [Comparing the rebuilt core with 0.7.0](release-comparison.md)
- [Checks after premises and link-only sessions](checks-after-premises.md)
- [A declared timescale and the leap table, in place of stored UTC offsets](declared-timescales.md)
- [SyncE as evidence about the past](synce.md)
- [A bound between neighbouring radios](relative-bound.md)
- [Grandmaster holdover, local references and calibration](gnss-loss.md)
- [Starting without GNSS](start-without-gnss.md)
- [Where the documents promised less than the requirements](narrowed-promises.md)

## Links, surveys and calibrations

- [Learning the delay floor](delay-floor.md)
- [The commit rule and the stored floor](survey-liveness.md)
- [How often a survey misses](survey-tails.md)
- [The capped survey](capped-survey.md)
- [A floor from high ranks](high-rank-survey.md)
- [A floor that load hides, and two-way ramps](hidden-floor.md)
- [Periodic packets on a slotted link](slot-waits.md)
- [Links that start inside a queue](start-up-queues.md)
- [When a calibration may apply](stable-routes.md)
- [Following a reroute](following-reroutes.md)
- [Route changes and oscillator faults on one link](link-changes.md)
- [Wrong intervals and late locks on one link](link-failures.md)
- [Faults and route changes on slow and young links](slow-and-young-links.md)
- [Commissioning by reload](commissioning-reload.md)

## Broken limits

- [Sources that are alive but wrong](wrong-sources.md)
- [A client's objection to its parent](objections.md)
- [A client's claim to a relay that serves no time](claims-to-unlocked-relays.md)
- [Frequency ramps beyond the declared drift](frequency-ramps.md)
- [Silent steps and restarts on a congested chain](chain-steps.md)
- [Recovery after a broken limit](recovery.md)
- [Oscillator resets](oscillator-resets.md)
- [Faults on the daemon's own host](local-faults.md)

## Recovery and selection

- [Lease and loop rule](lease-and-loop-rule.md)
- [Acquiring all links at once](parallel-acquisition.md)
- [The main job at full size, after parallel acquisition](full-size-after-parallel-acquisition.md)
- [The error of a first lock](first-lock-accuracy.md)
- [Raw samples across a restart, and the late locks that remain](stored-samples.md)
- [The tails of a first lock and of a failover](lock-and-failover-tails.md)
- [Parent choice by a lasting advantage](parent-choice.md)
- [Rates that follow the need](adaptive-rates.md)
- [Mixed disasters, and where radios are off the air](disasters.md)
- [The storm: re-lock after a long partition](storm.md)
- [Re-locking a deep congested chain](chain-relock.md)

## Steering

- [An estimator that only steers](steering-estimator.md)
- [Estimator alternatives and the accuracy roofline](estimator-alternatives.md)
- [The phase filter](phase-filter.md)
- [Fusion](fusion.md)
- [Steering by evidence](steering-by-evidence.md)
- [The steered time's error on carrier](steered-error.md)
- [Slewing the published clock](slew-policy.md)
- [Wobble gain](wobble-gain.md)
- [Steering the PHC](phc-steering.md)
- [Dithered requests](request-dither.md)

## Protocol and other vendors

- [Wire format and grant table](wire-format.md)
- [Status item version 2](status-item-version-2.md)
- [One size for event messages, and dithered departures](event-message-size.md)
- [Authentication and replay protection](authentication.md)
- [A key for each link](derived-keys.md)
- [One interface for sources, and the G.8275.1 client port](source-interface.md)
- [G.8275.1 serving ports, keys for each network, and replacing ptp4l](ethernet-ports.md)
- [Third parties in the fleet](third-parties-in-the-fleet.md)
- [Third-party parents](third-parties.md)
- [Grants to standard clients](standard-client-grants.md)
- [Live tests with ptp4l](ptp4l-tests.md)

## Capacity

- [Packet I/O and relay capacity](packet-io.md)
- [Raw frames](raw-frames.md)
- [Packet rings, and the roofline against chronyd](packet-rings.md)
- [The fast path](fast-path.md)
- [The cost of an exchange, and the peaks of a server's load](exchange-cost.md)
- [What separates the daemon from the prototype](capacity-gap.md)
- [Transmit timestamps](transmit-timestamps.md)
- [Admission by measured load](admission.md)
- [Overload lowers rates](overload.md)
- [Overflow moves on](overflow.md)
- [The comparison with ptp4l, and the limits of capacity](capacity-limits.md)
- [What the fixes after 0.6.0 cost together](cost-of-correctness-fixes.md)

## The daemon and its readers

- [The clock page](clock-page.md)
- [A read without a system call](page-mirror.md)
- [The interface for radio software](radio-interface.md)
- [A durable state file](state-file.md)
- [Two stores with named fields](two-stores.md)
- [The daemon's operator interfaces](daemon-interfaces.md)
- [Running the packaged service](packaged-service.md)
- [Upgrade from 0.4.0](upgrade-from-0.4.0.md)
- [Release 0.8.0](release-0.8.0.md)
- [Operator acceptance](operator-acceptance.md)

## The fleet

- [The fleet tool](fleet-tool.md)
- [One `apply`](fleet-apply.md)
- [A later `plan` of 300,000 radios](fleet-plan-speed.md)
- [Two grandmasters that drift apart](slow-spoof.md)
- [A common holdover without grandmasters](common-holdover.md)
- [Aligning roots that list no path to each other](root-alignment.md)
- [Reports up the tree](reports-up-the-tree.md)
- [Suggesting a declaration from a recording](replay.md)

## The lab and the tests

- [The baseline, and the comparison with it](baseline.md)
- [Figures of release 0.7.0 and earlier](figures-of-0.7.0.md)
- [A shorter manual](short-manual.md)
- [One checker for live and simulated runs](checker.md)
- [Probes before the design](design-probes.md)
- [Fuzzing](fuzzing.md)
- [Scenarios from outside the sweep](held-out-scenarios.md)
- [Independent check](independent-check.md)
- [The promises of 0.8.0, and a record of real clients](record-check-0.8.0.md)
- [The lab's models](lab-models.md)
- [Fitting 30,000 live radios on one machine](live-capacity.md)
- [The CPU time of a full-size live run](live-cpu.md)
- [The live lab's device and runner](live-device.md)
- [Kernel timestamps in the live lab](live-kernel-timestamps.md)
- [Live runs on a faulty or overloaded host](live-overload.md)
- [A live lab on several hosts](multi-host-lab.md)
- [300,000 radios, live](nation-live.md)
- [The fleet's monitoring on a live run](monitored-live-run.md)
- [ptp4l and chronyd in the lab](peer-tuning.md)
- [Explaining a failure in the report](report-explanations.md)
- [True declarations for the existing scenarios](scenario-declarations.md)
- [Second reviews of changed tests](second-reviews.md)
- [The parallel simulator](simulator.md)
- [Random fault sweeps](sweep.md)
- [Two sweeps, and the timeouts that judge them](two-sweeps.md)
- [Vendor radios in the lab](vendor-radios-in-the-lab.md)
