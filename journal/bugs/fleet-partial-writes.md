# A failed write left a partial directory

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/full_disk_leaves_empty_key`. No file was synchronized either.
- **Cause:** New files were written under their final names, and each file was replaced by itself.
- **Fix:** All files are staged and synchronized, a marker commits them, and then they are renamed. The next writer
  completes or discards the rest. `synctreectl` validates a kept key.
- **Test:** In tests/system/test_fleet_directory.py, `test_failed_write_leaves_the_old_plan_or_the_new_one` fails or
  kills each write, rename and fsync of the main thread in turn;
  `test_full_disk_during_the_first_plan_leaves_no_partial_key`. No test cuts the power.
- **Cost:** A first plan of 30,000 radios took 9.4 s instead of 4.6 s (once, on a loaded machine).
- **Rejected or wrong:** Exchanging the whole directory: operators keep their own files and links in it.
