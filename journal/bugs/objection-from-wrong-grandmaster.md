# A relay with a wrong grandmaster takes a correct relay's radios off the air

**Found by.** Random meshes with one of three grandmasters wrong from boot (`simulate`). On 400 of them, 498 nodes end unlocked, and 339 did in 3cbc77d7.

**Cause.** A starting relay hears the wrong grandmaster and a correct, locked relay, and objects to the relay, which holds over.
The third relay hears both correct grandmasters, but the correct relay's set now covers the objection and agrees with everyone. So it has no majority, and the state lasts.

**Fix.** A tie goes to the followed times: see [objections.md](../objections.md#a-deadlock-of-three-grandmasters). Objections also end wrong locks: in another of these meshes, they cut 4,873 `accuracy` violations to 8. So ignoring them is no fix.

**Test.** scenarios/regressions/objection-from-wrong-grandmaster.toml, which also passed with real daemons. Without the fix, the radio never transmitted with 3 of 8 seeds.
