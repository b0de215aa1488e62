# A ramp that is undone under a stopped daemon leaves its only parent refused (open)

Found by an independent test of the core: `v-core/ramp_undone_while_stopped_refuses_parent`. A relay with one parent ramps at 100 ppb/s for 20 to 70 s,
and the ramp is undone during a pause or crash of 10 to 60 s. With real daemons, 29 of 36 relays were in holdover at the end, and 27 of 36 before
[rule 11](bound-lags-behind-ramp.md). One of 300 random simulated ramps locked before that rule, and now holds over for an hour.

**Cause.** The relay refuses its parent during the ramp, and a stopped daemon cannot see the undo. In the traced schedule, the wider rates of rule 11 make
`OscillatorMonitor::update_offset` report a jump and not a reset, so the refusal stays until the adoption timeout.

**No fix was attempted.** The tester saw no small one.

**Workaround.** `synctreectl adopt`. The lab has no such event, so a modified simulator called `Node::adopt_suspect`, as that command does.
In the scenario below, the relay and its radio locked within 0.3 s, and no bound was false. Of the script's 36 relays, 25 were unlocked after 400 s without the call, and none with it.
It was not tried on real daemons.

**Expected failure.** `ramp-undone-during-pause` in scenarios/known-failures/.
