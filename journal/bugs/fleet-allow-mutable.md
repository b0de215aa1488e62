# `allow_mutable` did not match the links in use

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/unused_class_unsigns_correction_field` and `fleet/transparent_clock_added_later_never_locks`.
- **Cause:** It was derived once, from all classes.
- **Fix:** It is derived from the classes in use, and every plan compares the kept file with them.
- **Test:** In tests/system/test_fleet_directory.py,
  `test_correction_field_is_unsigned_only_for_a_transparent_clock_in_use`.
- **Cost:** None.
- **Rejected or wrong:** Editing the kept file: the setting must change on every node together, and a transparent
  clock may have the key.
