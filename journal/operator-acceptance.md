# Operator acceptance

## Problem

A feature counts only if a real client uses it on running daemons in CI. In 0.2.0, nine of the field
reports had tests only in virtual time, and no test followed the manual with a
changed host or a third-party client.

## Findings in 0.2.0

Each has a test that fails with the 0.2.0 programs (`run`), except the last two.

| Finding | Change | Rejected |
|---|---|---|
| After a leap second, a node in holdover and the page of a stopped daemon kept the old UTC offset as valid. A relay announced the leap for the next day too | The node and the reader apply an announced leap at midnight | Marking the offset as not valid: it is known |
| ptp4l 3.1.1 sends no CANCEL, so `drain` waited for grants of up to 1,000 s | A draining server ends them 10 s after the last Delay_Req | Doing so always: a client behind a short partition would lose its grants |
| A reload that renamed or reordered parents discarded their measurements | Those two keys keep the estimator | Keeping it for changed limits: its interval rests on the old ones |
| A new host name changed the derived identity, so every reload failed, key rotation included | A reload keeps the identity | A new hash without the host name: it would change every deployed identity |
| A recreated interface left the sockets bound to the old index | The daemon compares the index every 5 s and exits | Binding again in place: the PHC, the workers and the raw frames need what a restart already does |
| `synctreectl` ignored a write error, printed a name's escape sequences, and kept waiting for a drain that had ended | Each is now an error, or escaped | |
| `--timeout-s 1` took 5.1 s against a paused daemon | The reply timeout follows it, from 1 to 5 s | |
| The manual and `status` blamed `allowed_networks` for `denied`, but such a client gets `no_response` | Corrected | |

The first leap second change took the date of the report from the free-running clock, and so applied
the leap at the first lock. Its unit tests passed; the test on running daemons found it.

The first drain test used a free-running ptp4l 3.1.1, and failed 1 of 6 times on two loaded cores. Such
a client never leaves UNCALIBRATED, so it requests no Sync from a new parent. In 6 of 16 traces it
returned to the draining server once or twice before it moved, and went on renewing its old grants.
The timeout now repeats for such renewals. The test was replaced by one with four locked ptp4l clients in
the lab, which also checks their time error and allows 25 s instead of 30.

## Findings in 0.3.0

| Finding | Change | Rejected |
|---|---|---|
| A power cut could lose the state file | See [state-file.md](state-file.md) | |
| A reload blocked the event loop if the configuration or the key file was a FIFO | A reload, the key file and the state file refuse special files | Refusing them everywhere: `check-config /dev/stdin` is useful |
| `--utc-offset-s 037` announced 31 s, because CLI11 reads a leading zero as octal. So did `sweep --seed` | `synctreectl` and the lab ignore leading zeros | |
| A `state_file` that named the key file, or the configuration by its absolute path, was accepted, so the first save would replace it | Paths are compared after resolving them | Keeping every unreadable state file: a corrupt one must be replaced |
| `network.address` accepted a multicast address | An error | |
| An empty key file was reported as a wrong `spp` | The error names the missing section | |
| `report.html` drew a 5 µs limit for any `phase_budget_ns`, and curves hid the labels | It draws the scenario's, on top | |
| `synctree-lab` exited with 0 when it could not write its summary | Status 3 | |
| `./run bench accuracy` reported a failed peer only after the other runs' hour | It stops at the first failure | |

The helpers that this pass merged (enum and integer parsing, a node's events, `main`) left the reports of
26 fault scenarios byte-identical (`simulate`).

## Checks without a finding (`run`)

- `./run demo` and `./run package` from a fresh clone.
- 29 variants of a configuration and 17 of a key file were accepted or rejected with their line.
  Reloads of empty, truncated, UTF-16, Latin-1 and deleted files failed and changed nothing.
- `clients --json` took 29 ms for 1,367 clients.
- The report of carrier-chaos at full size (`simulate`) is 337 kB. Chromium starts and renders it in 1.9 s.
- All 27 tests of the three ptp4l and pmc files pass with linuxptp 4.4. Eight of them are the first
  with HMAC and CMAC in both directions. CI skips those, because Debian's 3.1.1 cannot authenticate.

## Tests by feature

Files are in `tests/system/`, without the prefix `test_`. A star marks a test added by this pass.

| Feature | File: test |
|---|---|
| ptp4l locks and fails over | `ptp4l_lab`: `ptp4l_locks_fails_over_and_renews_its_grants`; `ptp4l_network`: `ptp4l_configuration_in_the_manual_works`\* |
| ptp4l grandmaster and relay | `ptp4l_lab`: `synctreed_works_below_a_ptp4l_grandmaster_and_around_a_ptp4l_relay` |
| `pmc` | `management` |
| IPv4, IPv6, DSCP | `ptp4l_network`; `tshark`: `live_capture_decodes_without_a_warning` (IPv6\*) |
| Transparent clocks, one-step parents, known asymmetry | `path_devices` |
| UTC offset, leap flags | See the field reports |
| Other message rates | `ptp4l_lab`: `both_directions_work_at_other_message_rates` |
| Steered PHC, chronyd | `steered_phc`, `chrony_output`, `packages` |
| Authentication, rotation, replay | `authentication`, with `replayed_and_modified_messages_are_dropped`\* |
| Configured parents and networks, local control, one forged request | `access_control` |
| No root | `daemon`: `locks_without_root`; `packages` |
| Fuzzing | `./run test fuzz` |
| Every `synctreectl` command | `synctreectl`; `ptp4l_lab`: `drain_moves_ptp4l_and_ends_before_its_grants_expire`\* |
| Rolling restart | `synctreectl`: 2 running relays with `drain`; `fault_scenarios`: 400 relays, **only in `simulate`** |
| Metrics, alerts | `prometheus` |
| Log events | `advertised_state` |
| `report.html` | `report_page`, with `page_of_30000_radios_stays_small`\* |
| Packages, unit, udev rule, man pages, demo | `packages`; `tests/reader/check_installation.sh` for CMake |
| The manual's examples | `manual` |

| Field report | File: test |
|---|---|
| Grant outlives its timer | `negotiation_faults`\*: `service_resumes_after_a_link_flap`, `recreated_interface_…`, `client_leaves_a_server_…[locked]` |
| Selection and negotiation disagree | `negotiation_faults`\*: `client_requests_again_after_a_cancel_or_denial_of_each_type` |
| Renewal storm | `negotiation_faults`\*: `client_renews_at_most_twice_…`, `relay_lists_a_fleet_…` (2,000 clients) |
| Missed transition | `negotiation_faults`\*: `client_leaves_a_server_…[free-running]` |
| Start-up ordering | `ptp4l_lab`: `ptp4l_cold_starts_with_reordered_grants_and_announces`\* |
| Quality claimed early | `advertised_state`: `class_6_is_announced_only_with_a_lock` |
| State pushed only on change | `advertised_state`: `advertised_state_converges_after_restarts_in_any_order` |
| Lost sample treated as fatal | `live_run`: `concurrent_runs_are_independent` (one-slot) |
| Version octet | `message_faults`\*: `mixed_minor_versions_lock_and_appear_in_every_message` |
| Expired leap data | `advertised_state`: `expired_leap_data_…`; `message_faults`\*: `leap_second_is_applied_without_a_new_report` |
| Timescale handling | `message_faults`\*: `radio_has_tai_and_the_utc_offset_across_failover` |
| Extension handling | `message_faults`\*: `relay_repeats_only_propagated_tlvs` |
| Parser memory safety | `message_faults`\*: `every_truncated_message_…`; the fuzzers |
| Unstated assumptions, torn reads | `advertised_state`: `page_stays_true_without_its_writer`; `oscillator_limits` (**only `simulate`**) |
| Monitoring disagrees with the clock | `advertised_state`: `page_status_metrics_events_and_announce_agree` |
| State scraped from logs | `advertised_state`: `each_source_change_logs_one_event_including_the_loss_of_all` |
