# The cost of listings and commands

## Problem

Timing 0.3.0 against 0.2.0 showed `volume list` as the worst gap: 1,253 ms against 403 ms for 10,000 volumes, at a load average of 80.
`perf` found two deep copies.

- `nlohmann::ordered_json` keeps an object's fields in a vector of pairs with a constant key. Such a pair has no non-throwing move, so
  the vector copies every value when it grows. The API copied each page of 1,000 volumes twice, to append two small fields.
- The command line built the default of `value("segments", ...)` from a copy of the whole volume, twice for each row.

## Options

| Option | Outcome |
|---|---|
| Reserve the fields in `render_object`, and return a span from `list_pairs` | Chosen. Together 2,799 to 1,524 ms, with 653 ms for 0.2.0, at a load average of 55 to 130. They were not timed separately |
| Let a listing select its fields | Not tried. It would address the remaining factor of 2.2, and adds to the API |
| Load libcurl only for a backup | Not tried. Preloading it into 0.2.0 raised the processor time of `--version` from 17 to 29 ms, which is that of 0.3.0 |

## A wrong measurement

A loop of creates and purges seemed to have fallen from 181 to 69 a second. The benchmark ignored the statuses, and 0.2.0 refuses
`?purge=true`: it answered 400 to every delete and 409 to every create after the first. With the statuses checked, the rates were 69 for
0.2.0 and 51 for 0.3.0, at a load average of 55.
