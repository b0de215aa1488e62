# `commission` lowered a class's own minimum

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/commission_lowers_class_minimum`: the reload cost the lock.
- **Cause:** The cooling allowance was subtracted from a value that was the class's declaration.
- **Fix:** The declaration is the higher of the two, unless the survey is below the class's, which only a refutation
  allows.
- **Test:** In tests/system/test_fleet_commission.py,
  `test_declaration_is_not_below_the_minimum_of_the_class_until_that_is_refuted`.
- **Cost:** None.
