# When do several owners' parts add up?

## The problem

An answer is put together from owners that are asked at different moments, and is sometimes finished by an owner's heir. We took for granted that a committed time is the same to all of them. Three bugs showed that it is so only for a view's rows at ticks, and not for [its changes between them](bugs/bug-new-a-subscriber-of-the-clock-got-rows-twice.md), for [where its rows lie](bugs/bug-new-a-push-had-a-keys-rows-twice-or-never.md), or for [how much it has of its errors](bugs/bug-new-a-time-at-which-a-view-failed-gave-a-total.md).

## Every such answer

| Answer | Why its parts add up |
| --- | --- |
| A scan, for a query, a dump, or a subscriber's or sink's snapshot | Each owner compares its hot keys with the asker's before any row. A view of the clock is read at a tick |
| The same, finished by an heir | Its rows come in stored order. The skipped ones must now end with the row that was delivered last |
| Changes with their times, for subscribers, sinks and outboxes | The same. **A view of the clock's differed from owner to owner,** and are now read at ticks |
| Net changes, for a subscriber that merges, a sweep or a rollback | They are the difference of two ticks |
| A summary, a page, or a volatile filter | No heir goes on. It is held until it is whole, or else interrupted |
| A range that becomes a lookup | It has the scan's rows in the scan's order, and is not used where a key is hot |
| Rows that are added up in several passes | Each pass is one of the above, and takes rows by their hashes. With times in the rows it had the clock's fault too |
| A long scan that takes later pictures | It does so only while they have its time and its hot keys |
| A pass that subscribers share | Only where no key is hot |
| A lookup by the short path | One owner has each key, and gives up if it is hot there |
| A push | **It did not compare hot keys,** and now does |
| Whether a view fails | One owner has all errors. **It did not ask whether it had them for that time,** and now does |

## The options for the clock

| | |
| --- | --- |
| Have a view that catches up fire only at ticks | Every worker would need the ticks of all retained history, and one has them. Not built |
| Never go on from an heir with such changes | Right, but the errors between ticks stay, and so do the passes that add rows up. Not built |
| **Read at ticks, on the owner** | Chosen. A staged write already has readers take a span's times for its end, in the same sweep that adds up counts. The spans between ticks are just more of those, and the subscriber's node lost its own rounding |

A fetch names at most 65,536 ticks, and a longer span takes several.

## The options for going on

| | |
| --- | --- |
| A digest of all delivered rows | It proves the most, but every scan would hash every row for the sake of a rare failure. Not built |
| **The count, and a hash of the last row** | Chosen. Rows come in order, so an heir whose skipped rows end with that one has only later rows left. It costs one row for each piece of a step |

Both are checks on a rule that should already hold. If one fails, the answer is interrupted, and the client asks again.
