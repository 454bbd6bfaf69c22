# A source with read errors slowed a drain twentyfold

**Found by** an independent tester.

**Symptom.** With one of three disks failing 95% of its reads, a drain copied 76 of 192 MiB in 60 s.

**Cause.** A fetch tried the next holder only after corruption. Any other error ended the pass, and the next pass
preferred the same source.

**Fix.** A fetch tries every holder, and prefers those with the fewest failures in this pass.

**Cost.** None.

**Tests.** `Corruption.SourcesWithReadErrorsDoNotDelayAMove`.
