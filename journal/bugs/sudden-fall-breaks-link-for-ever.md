# A small sudden fall of the round trip broke a link at every exchange

Found by an independent test of the survey: `verify-survey/sudden_fall_breaks_link_at_every_exchange`. After both directions shortened by 150 ns,
a radio never locked again, and had a false bound after the adoption timeout.

**Cause.** One exchange's gap allows for the unknown rate, so it was not below the floor. The link's set knew the rate, and emptied. Each break
ended the survey's block, so no larger block ever showed the fall.

**Fix.** Four exchanges that break the link within a horizon are fitted as two pairs. If both are below the floor, it is lowered or refuted.
A single phase step cannot lower both. This also applies to `min_round_trip_ns`.

**Test.** `FloorSurveyTest.FallThatNoSingleExchangeShowsDoesNotBreakTheLinkForEver`. **Cost.** None.
