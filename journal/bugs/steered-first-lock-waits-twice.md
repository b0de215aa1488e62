# A steered node waited twice for a majority

- **Found by** the independent check of recorded reads: `history/steered_first_lock_waits_twice`.
- **Symptom.** With one of two parents in holdover, the first lock took 33 s.
- **Cause.** The step of the PHC reset the clock, and with it the wait of 15 s.
- **Fix.** That step keeps the start of the wait. Any other reset starts it again.
- **Test.** `StepOfThePhcDoesNotRepeatTheWaitForAMajority`.
- **Cost.** None.
