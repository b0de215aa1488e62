# Undoing a tighter limit cost the surveys

- **Found by:** Independent test of the fixes.
- **Symptom:** `verify-links/undone_tighter_limit_discards_surveys`. No release had it.
- **Cause:** Each plan gave the surviving surveys its own premises, so the original limit then counted as loosened.
- **Fix:** A survey keeps its own premises from the first plan that differs from them.
- **Test:** In tests/system/test_fleet_commission.py, `test_tighter_limit_keeps_the_records`.
- **Cost:** commissioning.json grows after a tighter limit.
