# How can billions of rows be generated, and checked?

**The problem.** A retraction must name a live row exactly. The first generator, written for the
peers, kept every row in a vector: 48 bytes a parcel, or 144 GB at full size. Its oracle built each
view's groups in hash maps, which can't be split over load machines without shipping the maps.

## The generator

A row is a function of its id and a version, and the generator keeps four bits for each id that it
has issued: fifteen versions and "gone". A correction moves to the next version, which draws one of
the depot, the route and the status afresh. What a row takes from the moment of its creation (how
many routes there were, and which depot was hot) is kept once for each 1,024 ids.

Considered, and not built:

- *Reusing the slots of deleted parcels*, which would bound memory for ever. But then "the newest
  tenth" is no longer a range of slots, and that skew decides where a spine's garbage lies.
- *A list of live ids*, which takes more than two bytes a parcel from the start.

**The cost.** Deleted ids keep their half byte, and the oracle has a twin of each generator. So it is
one byte for each id issued, which passes two bytes a live parcel after an hour of the `steady` mix at
47,000 updates a second a worker, and goes on growing by 24 MB a worker an hour. A parcel that is
corrected fifteen times returns to its first row.

The hot mix must take updates back within seconds. A parcel is sent to the hot depot and put in a
queue, and its slot reads as empty until it returns 3 s later. The older parcels keep their own hot
depot, so that mix has two: one that is large and one that moves.

**Speed**, in million updates a second into Arrow, on one core of a busy shared machine, for 23.4
million parcels in one share and batches of 20,000. One run each, from a throwaway loop around
`Generator::batch` and `Format::parcels`.

| | `standard` | `steady` | `hot` | `standard`, text |
| --- | --- | --- | --- | --- |
| Draw a slot when it is needed (9ecc5b6) | 4.1, 4.7 | 5.0, 6.5 | 6.0, 7.0 | 5.3, 4.3 |
| Draw 64 slots ahead (4acda46) | 11.7, 9.5 | 11.8, 13.3 | 9.5, 13.3 | 5.4, 7.8 |

The second line ran for 10 million updates instead of 60, and with the allocator told to keep freed
memory; page faults had been about a tenth of the first. We had guessed that the two Zipf draws would
be the cost, and replaced `powf` by a table from the start. The profile's largest entry, at 35%, was
instead the cache miss on the version, which a branch on its outcome kept from overlapping with the next.

## The oracle

Answers are compared by digests that are *linear*. A row adds its hash. A group adds
`a(key) * count + b(key) * sum`, so a parcel can be added as a group of one, with no map, and the parts
of any number of producers and machines add up to the digest of the view. A subscriber's changes add up
in the same way. It recomputes 10 to 16 million parcels a second a core.

A linear digest can't tell one row for a group from two rows that add up to it, nor see a row for an
empty group. The reader checks both separately, on every complete time.
