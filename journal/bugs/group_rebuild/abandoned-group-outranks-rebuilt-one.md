# An abandoned group outranks the rebuilt one

- **Found by:** a model-run tester, on real processes.
- **Symptom:** a server was down while its pool moved to servers that joined later. The operator recovered from it, and wrote. When the later servers
  started, they elected their own manager and directory leader, and the writes from after the recovery were rolled back.
- **Cause:** a rebuild skips 2^20 terms, but a replica adopted the term of any sender. The abandoned group asked a rebuilt voter to join it, took its
  term from the refusal, and won the next election. A ledger also accepted releases of any term.
- **Fix:** replicas exchange the [skipped log positions](../../abandoned-logs.md), and one whose log ends there deletes itself. The directory and
  the ledgers refuse terms from before a rebuild. A rebuild skips 2^20 config numbers instead of 1,024. A server that starts and finds that it has missed a
  recovery of the directory reports to the recovered managers before it serves, for up to 10 s, so that no outdated gateway resumes its members.
- **Cost:** about 16 bytes per past rebuild in each Raft message of that group. The returning servers delete their copies of the shards that the plan
  has marked as possibly moved, and the plan now says so.
- **Test:** `OutdatedSurvivor.LosesOnlyWhatThePlanMarksAndKeepsLaterWrites`; planted bug `consensus.forget_abandoned_ranges`.
