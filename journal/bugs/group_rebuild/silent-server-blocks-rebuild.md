# One unrelated silent server blocks a group's rebuild

- **Found by:** the developers, who listed it as a limit.
- **How it shows:** after `server remove` of half of its voters or more, a pool has no manager until every server of the fleet has
  answered or is removed. The status names the silent ones. Shards with a majority keep serving.
- **Cause:** the rebuild searches every server for a newer log and newer configs.
- **Outcome:** necessary after the loss of a majority; fixed after the loss of exactly half.

## After the loss of a majority

A pool has its voters and three copies on A, B and C. C was cut off, A and B are destroyed and removed, and X is silent.

1. X never belonged to the pool.
2. A and B replaced C by X, and the three acknowledged a write.

C and the other running servers have the same state in both. In history 2, fewer racks than copies are lost, so the write must
survive, and only X has it. A rebuild without X would serve C's earlier data.

## After the loss of exactly half

Every commit then reached a survivor. The same proof applies if a survivor has rebooted, since its disk may be old. If none has, the
wait is needless: `tests/reproductions/silent_server_blocks_rebuild.py`.

- **Fix:** if the conclusive votes intersect every majority, the candidate has every commit, and no later config exists. It wins
  without a search, and does not raise the rebuild count. So neither a pool nor the directory collects its state from the fleet.
- **Cost:** none.
- **Tests:** `HalfOfTheVoters`, and the script. `Rebuild.WaitsForASilentServerAndNamesIt` required the needless wait. It now requires
  the wait after the loss of four voters, and after the loss of three and a reboot.
