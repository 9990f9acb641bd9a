# Streams starved the moves that separate failure domains

An independent tester left eight pairs in one domain while the standbys' streams wanted more than their half of the budget. After 170 s none had started to move, and over half of the budget was unused.

Standbys leave half of the background class to its moves, but counted only the moves that had started. Current standbys rank first, so they filled the class, and the pass ended before it reached a move.
They now count every move that is ready. One that finds no target is blocked and then cancelled, so it withholds nothing for long.

While background moves are queued, the streams get a quarter of the budget instead of half, as they already did once a move had started.

`DomainsTest.PairsSpreadWhileTheStreamsWantMoreThanTheirPartOfTheBudget` failed without the fix.
