# The fleet's monitoring on a live run

**Problem.** The monitoring had met real daemons only in trees of 200 nodes, and 300,000 radios only as mocks. A scenario's `metrics_port` makes every hosted radio
a whole daemon with a listening thread, which does not fit at 30,000. The other hosted radios sent no reports, and every metrics port was on its own host's loopback.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does Prometheus reach a relay on another host? | The daemon listens on its host's address in `--hosts`, on a port of its own | A proxy in the runner would carry every scrape through the thread that carries the packets, and the scrape would no longer be the real one. Prometheus has one `proxy_url` for each job |
| Who writes the inventory? | Host 0, after the hosts have exchanged their speeds, because only then is each relay's host known | A fleet command that reads scenarios would repeat the scenario reader and the placement |
| How do hosted radios report? | The daemon's `ReportService`, on the radio's own timers | A whole daemon for each radio has no arena, and a thread and twelve descriptors |
| Hosts that share a machine | Refused, unless each has its own network namespace | A server's table names a radio by its address, and such hosts have different loopback blocks. A second translation of addresses in the device would serve only this case |

The inventory refused a second node at one management address. It now accepts that where `[settings.node.NAME]` gives each its own `metrics.port`, which no typing error does.

## Measurements

All are `run`, on a busy machine unless stated.

| Case | Result |
|---|---|
| 28 relays and 1,924 radios, one host | A relay's crash gave one alert after 7.6 s. 3,407 series |
| The same on three network namespaces, with a power cut of 8 relays and their radios for 10 s | 8 alerts after 9.8 s. Four relays alerted again for 3 to 7 s after their return, which is not traced. The run was void for the machine's load |
| Cost, side by side with a run without `--monitor-port`, unscraped | 6% more CPU time in the radio hosts, and 1% in the servers |
| `plan` for nation.toml's inventory, on 8 cores | 52 s and 1.5 GB, so it ends within the warm-up |
| carrier on a quiet machine, 65 s | A relay's crash gave one alert after 9.6 s. 50,989 series; Prometheus 0.26 GiB, `serve` 0.13 GiB; the page's data in 6 ms, at worst 42 ms. The run was void for its cold start |
