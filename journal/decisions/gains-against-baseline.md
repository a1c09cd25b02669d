# Gains against the baseline

The baseline is the tag `baseline` (09b6133), whose default was one job connection. All figures are catch-up rates of
the freight workload in txn/s, on the VM of [the figures of 0.1.0](figures-0.1.0.md#method).

## Total

Each commit ran its own `testbed bench 'catchup-*' fanout-1 --scale 0.1 --skip-built-in` three times, alternately.
The timed intervals last 0.7 to 3.8 s and include the applier's start. No two ranges in a row overlap.

| Scenario | Baseline | 9992e38 | Ratio of medians |
|---|---|---|---|
| No two-phase | 77,704; 77,085; 76,253 | 179,880; 216,408; 185,876 | 2.41x |
| 1% two-phase | 41,766; 39,390; 39,803 | 87,254; 106,249; 98,207 | 2.47x |
| 5% | 17,452; 17,130; 17,021 | 28,628; 33,373; 34,784 | 1.95x |
| 30% | 3,942; 4,011; 4,195 | 6,210; 7,363; 6,478 | 1.62x |
| All 14 subscribers, 1% | 30,755; 37,905; 35,362 | 56,616; 61,286; 54,941 | 1.60x |
| Decode | 469,709; 412,044; 468,983 | 490,356; 618,887; 661,662 | 1.32x |

The same comparison for the product of 00dc085, with [polling](applier-handover.md):

| Scenario | Baseline | 00dc085 | Ratio of medians |
|---|---|---|---|
| No two-phase | 68,243; 84,460; 76,955 | 188,271; 186,679; 200,159 | 2.45x |
| 1% two-phase | 33,992; 46,568; 40,245 | 96,314; 108,733; 108,075 | 2.69x |
| 5% | 14,201; 17,703; 16,234 | 38,378; 41,746; 41,296 | 2.54x |
| 30% | 3,749; 3,959; 3,881 | 8,552; 7,976; 8,684 | 2.20x |
| All 14 subscribers, 1% | 27,685; 31,744; 32,240 | 53,158; 71,693; 65,127 | 2.05x |
| Decode | 386,027; 435,772; 469,038 | 517,326; 739,297; 560,448 | 1.29x |

## From 199f98b to 15a93c5

The [scheduler](applier-scheduler.md) and the checks added after 199f98b did not measurably change the speed of freight. Each commit
ran its own `testbed bench 'catchup-*' fanout-1 --scale 0.2` three times, alternately. Cells are medians with their ranges.

| Scenario | 15a93c5 | Built-in in those runs | Ratio within a run | 199f98b | Its ratio within a run | 15a93c5 / 199f98b |
|---|---|---|---|---|---|---|
| `catchup-0` | 261,252 (176,867 to 276,988) | 45,058 (29,342 to 46,927) | 6.03 (5.57 to 6.15) | 238,631 (200,576 to 239,203) | 5.48 (4.95 to 6.31) | 1.09 |
| `catchup-1` | 120,285 (101,138 to 130,939) | 31,496 (25,397 to 36,034) | 3.82 (3.63 to 3.98) | 127,311 (104,053 to 130,081) | 3.73 (3.34 to 4.34) | 0.94 |
| `catchup-5` | 43,514 (33,282 to 43,969) | 21,324 (17,504 to 22,261) | 1.98 (1.90 to 2.04) | 38,974 (37,296 to 43,477) | 1.98 (1.59 to 2.23) | 1.12 |
| `catchup-30` | 8,365 (8,166 to 9,088) | 6,623 (5,464 to 7,065) | 1.29 (1.26 to 1.49) | 9,101 (8,650 to 9,816) | 1.41 (1.34 to 1.80) | 0.92 |
| `fanout-1` | 74,780 (62,465 to 79,747) | 25,170 (24,518 to 25,634) | 2.92 (2.55 to 3.17) | 67,602 (23,588 to 83,667) | 2.95 (1.76 to 2.97) | 1.11 |

The two commits' ranges overlap in every row, and the host was contended during the first pair of runs. A loss of about 10% cannot be
excluded: at 30%, 15a93c5 was slower in all three pairs, by 0.1 to 15%. It also decoded more slowly in all three, by 2 to 24%, but
was faster in two of three pairs shortly before that commit. Peak RSS rose from 94 to 126 MiB in the relay, and from 123 to 159 MiB in the applier.
15a93c5 was not compared with 09b6133: in the one attempt, shortly before it, the baseline's runs timed out on a contended host.

### A suspected regression

A single run of `catchup-0` gave 7.1 times built-in replication, against 9.9 recorded for the release. Alternating runs did not reproduce a loss.
Ratios compare only at one backlog size and on one VM, because the timed interval includes the applier's start: 199f98b gives 5.5 at
`--scale 0.2`, and the 9.9 was measured at 0.8. A build of 0bce5a4 with temporary switches tested the scheduler's settings:

| Three alternating runs, `--scale 0.3` | No two-phase | 1% |
|---|---|---|
| 199f98b, the mean of two in each run | 277,515; 288,908; 274,829 | 120,849; 128,177; 131,000 |
| Default: an estimate of at most 10 ordered workers | 309,082; 300,295; 280,696 | 117,904; 132,464; 126,871 |
| No trials by the tuner | 309,042; 303,667; 295,049 | 121,780; 140,307; 130,174 |
| No trials, at most 16 | 267,465; 281,937; 266,601 | 107,037; 129,347; 105,796 |

| Three runs in random order, `--scale 0.35`, another VM | No two-phase | 1% |
|---|---|---|
| Default | 291,877; 321,642; 318,985 | 135,392; 120,515; 118,233 |
| At most 8 | 295,930; 343,376; 338,857 | 126,193; 119,751; 117,870 |
| No trials | 307,195; 328,471; 322,454 | 128,850; 123,716; 123,718 |
| No trials, at most 8 | 305,732; 369,513; 340,259 | 127,839; 117,324; 122,085 |
| No trials, at most 6 | 273,575; 357,901; 321,947 | 120,301; 112,969; 105,997 |

Fewer workers than in 199f98b were a suspect, but 16 are slower than 10. Eight gain about 5% without two-phase and lose about 3% at 1%,
and the trials cost about 2%, so the settings are unchanged. The lookups for blocked pruning were another suspect; they were enabled once in these 48 catch-ups.

## Each change by itself, with polling

A build of 3c87301 with temporary switches disabled one change at a time. The variants applied one backlog in turn
(`--scale 0.2 --repeat 3 --skip-built-in`, 2 to 5 s each) on a quiet host. A gain is given only where the ranges do not overlap.

| Variant | 1% | 5% |
|---|---|---|
| Everything enabled | 114,780; 119,722; 119,448 | 40,538; 40,556; 39,431 |
| `max_connections = 2`: one job connection | 52,955; 55,038; 53,744 (**2.22x**) | 23,933; 22,002; 24,214 (**1.69x**) |
| No run-ahead: every PREPARE waits for the previous job | 61,542; 59,689; 79,752 (**1.94x**) | 30,688; 27,713; 26,614 (**1.46x**) |
| No waves: every row with a dependency waits for the head | 66,821; 66,744; 68,446 (**1.79x**) | 40,965; 39,290; 39,401 |
| Always all connections | 125,991; 128,155; 115,453 | 28,101; 24,540; 23,620 (**1.65x**) |
| `busy_wait = false` | 118,652; 117,689; 118,480 | 37,858; 36,829; 34,564 (**1.10x**) |
| No job lock | 129,271; 127,315; 109,552 | 43,421; 43,087; 40,462 |
| `max_connections = 20` | 131,955; 123,886; 115,059 | 43,117; 42,766; 39,212 |
| Waves of at least 8 rows | 119,410; 111,633; 108,508 | 43,393; 40,305; 40,398 |
| PREPAREs not grouped | 115,689; 119,773; 110,986 | 42,855; 41,550; 37,565 |
| No merging of updates | 112,183; 113,702; 115,698 | 41,963; 39,551; 40,884 |
| No COPY | 108,015; 115,499; 114,614 | 41,342; 38,717; 40,622 |
| Always batches of 1 MiB | 115,509; 117,383; 112,343 | 41,690; 39,092; 42,341 |
| e16ce61, before all changes of [applier-handover.md](applier-handover.md) | 113,856; 118,103; 113,096 | 35,381; 34,520; 33,632 (**1.17x**) |

These runs cannot resolve less than about 10%, and they charge more connections for their start. The same series at 30% met a
busy host and is useless: one variant ranged from 3,399 to 8,394.

## Each change by itself, before polling

A build of 84f2b22 with temporary switches disabled one change at a time. The variants applied one backlog in turn
(`--scale 0.15 --repeat 3 --skip-built-in --publisher-setting synchronous_commit=off`). A gain in parentheses is the
median with everything enabled over the variant's, and is given only where the two ranges do not overlap.

| Variant | No two-phase | 1% | 5% |
|---|---|---|---|
| Everything enabled | 227,177; 243,374; 224,657 | 55,115; 66,035; 73,039 | 22,883; 18,194; 19,523 |
| No waves: every row with a dependency waits for the head | 75,307; 75,162; 62,508 (**3.02x**) | 22,088; 23,683 (**2.89x**) | 9,503; 10,206 (**1.98x**) |
| `max_connections = 2`: one job connection | 97,207; 97,098; 92,298 (**2.34x**) | 22,255; 26,909; 36,030 (**2.45x**) | 14,550; 14,986 (**1.32x**) |
| No COPY | 205,918; 191,475; 174,631 (**1.19x**) | 61,234; 79,543 | 18,499; 20,681 |
| No merging of updates | 220,743; 201,178; 190,601 (**1.13x**) | 61,981; 63,413 | 21,961; 16,935 |
| Always all connections | 243,441; 217,344; 211,584 | 57,816; 73,855 | 14,979; 16,513 (**1.24x**) |
| Always batches of 1 MiB | 238,061; 229,060; 213,749 | 56,459; 59,577 | 21,629; 14,357 |
| PREPAREs not grouped | | 67,193; 70,713 | 19,512; 19,914 |
| No run-ahead of PREPAREs | | 61,515; 63,798 | 17,303; 20,603 |

Waves and parallel connections account for most of the gain. These runs show no gain from the adaptive batch size,
the grouping of PREPAREs or their run-ahead, and are too noisy to exclude one of about 20%.

The 1% and 5% columns are weak evidence. A timeout ended both during the third round, so most variants have two runs,
and the last run's comparison with the publisher may not have finished. Their rates are also 30 to 40% below those of
the first table. The host was contended during the 1% column, and asynchronous commit puts more transactions between
a PREPARE and its verdict; the two causes were not separated.

## From 59b1c9e to 44c1e2a

Medians and ranges of three alternating runs, in txn/s. Later commits of the release change only lock conflicts and DDL.

| Scenario | Cores | 59b1c9e | 44c1e2a | Gain | Against built-in | Target |
|---|---|---|---|---|---|---|
| `long-prepares`, 5 million | 8 | 60,939 (52,343 to 71,508) | 110,554 (98,673 to 115,685) | 1.81 | | A gain of 2 |
| `catchup-0` | 32 | 255,587 (248,907 to 272,041) | 309,323 (285,629 to 319,260) | 1.21 | 7.2x | 10x |
| `catchup-1` | 32 | 119,872 (112,015 to 123,117) | 143,009 (135,135 to 145,793) | 1.19 | 4.1x | 6x |
| `catchup-5` | 32 | 40,216 (39,788 to 42,128) | 42,061 (40,753 to 44,597) | none shown | 2.1x | 2.8x |
| `catchup-30` | 32 | 8,678 (4,549 to 9,176) | 8,626 (8,220 to 9,164) | none shown | 1.3x | 1.6x |
| `fanout-1` | 32 | 74,939 (69,614 to 83,898) | 79,375 (74,884 to 85,317) | none shown | 3.2x | 5x |
| `slow-flush-1` | 32 | 39,437 (37,522 to 41,359) | 41,644 (41,532 to 42,057) | 1.06 | 2.3x | 4.2x |

**Every one of these targets is missed**; [the verdict's cycle](verdict-cycle.md) has the designs that were tried. On another machine, 1.5 million transactions ran at
114,284 txn/s with long PREPAREs and at 72,133 without. The two scenarios did not alternate and that machine's flush became slower in between, so this shows only that
any remaining cost is below the noise. The private memory of freight's backends rose from 132 to 168 MiB.

The first working version, 09b6133, ran `catchup-1 --scale 0.2` on 8 cores at 18,299, 20,418 and 19,105 txn/s, alternating with 48,444, 59,658 and 56,919.

## Release 0.3.0

Medians and ranges of three alternating runs on 32 cores, with `--scale 0.2`, in txn/s. The host delayed the cores by 11 to 275 s in each run of about four minutes.

| Scenario | 59b1c9e | a421c7c |
|---|---|---|
| `catchup-0` | 253,626 (236,463 to 256,353) | 297,553 (294,749 to 388,119) |
| `catchup-1` | 124,579 (122,754 to 129,143) | 142,459 (137,264 to 144,253) |
| `catchup-5` | 40,520 (38,364 to 43,860) | 40,569 (40,177 to 41,803) |
| `catchup-30` | 9,019 (8,706 to 9,077) | 8,945 (8,038 to 9,303) |
| `slow-flush-1` | 41,237 (41,034 to 41,732) | 43,652 (43,310 to 45,607) |
| `fanout-1` | 68,275 (67,843 to 83,969) | 64,550 (48,637 to 72,799) |

`fanout-1` was lower in each pair. Another series, as contended, had 42,622 to 74,096 against 37,879 to 68,821 for 59b1c9e, so neither a gain nor a loss is shown. On an idle host,
1.5 million transactions of `catchup-1` gave 174,166 (160,924 to 184,450) against 135,496 (124,601 to 138,704), and their decoding 915,201 against 901,199.
Against 09b6133, `catchup-1` gave 141,378 (140,603 to 150,064) instead of 43,041 (41,395 to 46,919).

`long-prepares` at its real size, in which 12 million commits pass each PREPARE, in three alternating runs on 8 cores:

| Machine | 59b1c9e | Then | Ratio of the medians |
|---|---|---|---|
| The first, with f969fc0 | 45,240; 55,159; 57,788 | 121,307; 111,957; 127,695 | 2.20 |
| A slower one, with a421c7c | 28,972; 32,455; 45,382 | 56,088; 61,216; 89,268 | 1.89 |

The target of 2 is missed in the later series. The two commits were not compared on one machine, so a regression between them is not excluded. With 3 million commits,
three alternating pairs gave 90%, 93% and 92% of the rate without long PREPAREs.
