# `replay` rejected tab-separated rows with an empty first or last field

- **Found by** the independent test of feeders and `replay`: `field/replay_tab_empty_field`.
- **Symptom.** Exit status 2 after a lost Delay_Resp, or for an unnamed index column.
- **Cause.** Tabs were trimmed from each line before it was split.
- **Fix.** If the header has tabs between its fields, the rows are not trimmed. Surplus trailing tabs are still ignored.
- **Test.** `test_tab_separates_an_empty_first_or_last_field`.
- **Cost.** None.
