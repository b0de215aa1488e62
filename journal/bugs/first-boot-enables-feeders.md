# The first boot of an image enabled both feeders

- **Found by** the independent test of the packages: `packages/first_boot_enables_feeders`.
- **Symptom.** They restarted every 3 s on every node, or ran ts2phc on its PHC.
- **Cause.** systemd's default preset enables each unit.
- **Fix.** The package has a preset file that disables them.
- **Test.** `test_presets_enable_no_feeder`.
- **Cost.** An image without /etc/machine-id that should run a feeder needs its own preset file.
