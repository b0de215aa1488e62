# The successor of a damaged page started at epoch 0

- **Found by** the independent test of the PHC fixes: `verify-phc/damaged_page_repeats_epoch`.
- **Symptom.** After one wrong bit in the forecast and a restart, the time went back 37 s within epoch 0.
- **Cause.** The writer continued the epoch count only from a wholly intact page.
- **Fix.** It continues the count from any page of this boot whose record header is possible.
- **Test.** `PageWithADamagedForecastIsReplacedInTheNextEpoch`.
- **Cost.** None. Other damage has [its own fix](lost-page-repeats-epoch.md).
