# Inventory rows and a column were dropped silently

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/unquoted_tsv_drops_rows`. The heading "Route can change (y/n)" was ignored, and the text `"Old
  Mill" roof` was rejected.
- **Cause:** A ditto mark opened a quoted cell that took in the next row. A unit hid a heading's resemblance.
- **Fix:** A cell that contains a row is an error, and other stray quotes are text. Headings are compared without
  brackets and punctuation.
- **Test:** In tests/system/test_fleet_plan.py, `test_bad_file_is_named_with_its_cause` and
  `test_spreadsheet_variant_gives_the_same_plan`.
- **Cost:** None.
- **Rejected or wrong:** The first check looked for a line break in the stripped cell. A ditto mark's cell starts with
  it, so the script still failed.
