# A refusal waited up to 2 s for its save

**Found by.** Reading the code.

**How it showed.** A power cut in that time forgot the refusal, and the node then locked to the source.

**Cause.** The state saver only polled.

**Fix.** Each checkpoint record whose evidence has changed starts a save at once.

**Test.** `NewEvidenceDoesNotWaitForTheNextPoll` in tests/daemon/state_saver_test.cpp.

**Limit.** The write itself takes time. A cut before it ends leaves the same disk as a fault during the cut.
