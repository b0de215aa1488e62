# A false branch won the vote when the grandmaster failed

- **Found by** `known-failures/relays-outvote-own-grandmaster`, which failed with all 16 seeds although a branch has one vote.
- **Symptom.** Two relays rightly stayed free-running between their grandmaster and a branch that was 36 µs off. The grandmaster crashed for 25 s.
  The branch got it back 2 s before they did, and they locked to the branch.
- **Causes.** The wait for a silent opponent applied to one source, not to one vote. It ran out while no source had a grandmaster.
  And a relay without a parent served no branch, so its subtree briefly counted as several. Fixing only the first two changed nothing.
- **Fix.** The wait applies to one vote, and starts again while the voter has no chain. A relay keeps its branch in holdover.
- **Test.** `CorrectedOffsetTest.OneBranchDoesNotWinTheVoteInAnOutageOfTheGrandmaster`.
- **Left.** The edited relay and the two below it have no other source, so they stay wrong: [a false edit is noticed late](contradicted-false-edit.md).
  With seeds 101 to 116, 3 relays have a false bound; 0.7.0 has 5 or 6. An opponent that stays silent for 15 s longer still loses the vote.
