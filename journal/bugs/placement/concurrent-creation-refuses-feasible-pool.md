# A pool was refused because a concurrent creation took its planned room

- **Found by:** the developers.
- **How it showed:** `storm_in_45_full_racks` could not create one of its 375 pools in 2 or 3 of 12 seeds.
- **Cause:** bids reserve nothing. After a rejected award, the new manager gave up without the moves that a first plan
  may request.
- **Fix:** such a creation is planned again, up to twice. All 12 seeds pass.
- **Wrong guesses:** that the search for moves stops too early, and that the remaining room needs smaller shards. We
  built both, and neither changed a seed.
- **Tests:** `storm_with_competing_creations` (CTest).
