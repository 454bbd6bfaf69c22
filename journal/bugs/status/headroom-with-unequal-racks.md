# Headroom is reported with racks that are too unequal

- **Found by:** an independent tester.
- **How it showed:** with racks of 4, 4, 4 and 1 servers, the status promised a repair that did not fit.
- **Cause:** the estimate compared fleet-wide sums, although a rack holds at most one copy of a pool. It also assessed
  one rack for both resources.
- **Fix:** for each k, the racks other than the k largest must hold all but k copies of each pool. The largest rack of
  each resource is assessed.
- **Tests:** `RackLoss.CountsOneCopyPerRack`, `RackLoss.AssessesTheLargestRackOfEachResource`,
  `tests/reproductions/headroom_with_unequal_racks.py`.
