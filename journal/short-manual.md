# A shorter manual

`docs/` had 46,000 words in 0.7.0 and 58,152 once the new features were described. The aim is 40,000, with no limit lost.

The pages mixed three readers. An operator needs keys, commands, behaviour and limits. A contributor needs the checker's edge cases, the eleven rules and the byte layouts.
And a third of the performance page described releases 0.5.0 to 0.7.0.

| Option | Result |
|---|---|
| Tighten the sentences | Not enough: the pages were terse already |
| Delete the contributors' material | Rejected: the checker's excuses and the rules are what an auditor reads, and code comments cite the rules by number |
| Move it beside the code, and cut what repeats or gives only internal constants | Chosen |

| Of the 22,500 words that left `docs/` | Words |
|---|---|
| Moved to a README in `lab/checker`, `lab/sweep`, `src/integrity`, `src/path`, `src/ptp/wire`, `bench` and `tests/independent` | 8,900 |
| Moved to [the figures of 0.7.0](figures-of-0.7.0.md) | 2,200 |
| Cut or condensed | 11,400 |

So about half of the reduction is a move, not a deletion. Counts are `wc -w`, which includes the tables' separators.

A second reading compared each removed sentence with the remaining pages, and the backquoted names of 0.7.0 too. It restored about 450 words: report and status keys,
alert names, defaults and limits. Condensing had made several sentences false, among them which limits suspend a survey, when a system timestamp is refused, and what follows a corrected UTC offset.
