# How soon a write overload is relieved

Continues [write-overhead](write-overhead.md). All figures are **simulated**, from `slo_benchmark tests/scenarios/write_cost.json`.

## Problem

Seven of eight seeds missed the second window, 10 to 20 s after the load began, with 0.7% to 7.6% of its requests late. The four small disks need 106% of their
time, so their backlog grows until replicas have left. The logs, and a trace of each disk's units per second, showed five causes. Read shares play no part in it.

| Cause | Evidence | Change |
|---|---|---|
| A saturated disk gives the reads of a move 2% of its time, and the choice of replicas was random | One pool has nearly all its replicas on the small disks. Moves of 3 MiB took it up to 21 s, and counted as relief meanwhile | The server asks its peers for bids, and first sheds replicas whose peers have time |
| A move fetched from saturated sources although it had others, and each region waited for those fetches | Such moves took up to 8 s | A saturated disk reports a fetch weight of 1, like a slow one |
| All moves ran at once, and shared the idle time of the large disks | Of 36 moves, none ended in the first 3 s, and most after 5 to 7 s | At most 7% of a device's IOPS are leaving at a time, with a check each second |
| The meter needed 2.5 times its averaging time of 1.5 s | The first request came 4 s after the load | It averages over 0.5 s. The overhead that is not sold keeps 1.5 s |
| A disk sheds down to 85% load, but accepted replicas up to 95% | See the failures below | A move for overload or lateness goes to no disk with an overhead that it would load above 85% |

## Results

The prefill saturates the small disks too. With the faster meter, about 16 replicas move during it, and the load then never overloads them. That would hide a slow
relief, so `--serial-prefill` fills one volume at a time, and two of the test's three seeds use it.

| Runs | Meet windows 1 to 4 | Late in window 0 | Longest request |
|---|---|---|---|
| Before, seeds 1 to 8 | 1 of 8 | 13% to 15% | 3.9 to 8.6 s |
| After, seeds 1 to 20 | 20 of 20 | At most 0.005% | 16 to 62 ms |
| After, `--serial-prefill`, seeds 1 to 30 | 30 of 30 | 1.4% to 11% | 0.7 to 4.4 s |

| `--serial-prefill`, seeds 1 to 8 | Last second with over 10 late requests | Seeds that miss window 1 |
|---|---|---|
| None of the five, but with a check each second | 12 to 14 | 6 |
| **All five** | **6 to 8** | 0 |
| Without the choice by peers | 7 to 13 | 0 |
| Without the fetch weight | 8 to 9 | 0 |
| Without the limit of 7% | 9 to 10 | 0 |
| Without the faster meter | 9 to 11 | 0 |
| Without the rule for destinations | 6 to 8 | 0 |

| Four seeds, with no move before the load: averaging time, limit | Last second with over 10 late requests |
|---|---|
| 0.5 s with 4%, **7%**, 10% and no limit | 5 to 11, **5 to 7**, 7 to 9, 8 to 9 |
| 0.3 s and 0.75 s with 7% | 6 to 7, 7 to 10 |

## Failures and wrong guesses

- **Better sources alone** ended the overload after 11 or 12 s in all of ten seeds, and four of them missed window 1. The moves then used all idle time of the large disks.
- **The first four changes without the fifth were worse than none.** Seven of ten seeds missed a later window, with requests of up to 15 s. After the moves of the prefill,
  the small disks had room again, and passed replicas to each other. Those moves had no device time at either end, and filled the limit of 7%. Shortened runs had not shown it.
- **Ranking peers by their unsold IOPS** could not tell the disks apart: a large one had 131 and a saturated small one 124. A half-empty disk spends less than a unit per write.
- **Not tried:** a price that keeps writes off nearly full disks from the start. It would change every placement at a write cost of 1.

## What it costs

A burst of 2 s now starts moves, where it took 4 s. Oversold fleets that have lost a rack make three to six times as many overload moves: 15 to 37 in a run instead of 0 to 14.

| Missed windows, `run_generated.py` | Before | After |
|---|---|---|
| Seeds 7000 to 7014, `--traits full uniform full_promise`, of 928 | 2 | 0 |
| Seeds 6000 to 6014, `--nominal --traits full uniform`, of 976 | 15 | 22 |
| Its scenarios 6000 and 6002, which have all of those but one; six random sequences each | 77, 33 | 78, 24 |
| Scenarios 6024 and 6070 with `--nominal`; six random sequences each | 162, 82 | 114, 66 |

A single run of these fleets varies by a factor of three or more. They still have requests of up to 17 s, and a repair whose sources are all saturated still nearly stops.
The change has not been measured on real processes.
