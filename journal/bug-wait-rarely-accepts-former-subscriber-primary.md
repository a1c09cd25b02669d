# `wait` can still accept a subscriber's former primary (open)

**Finder.** A run of CI, in `testbed/bugs/known/wait_accepts_former_subscriber_primary.sh`. The script had passed on the same code.

**Symptom.** A subscriber's standby was promoted while the former primary kept running. `wait` exited with 0 for a row that the promoted server lacked.

**Cause.** Not established, and no fix was tried. By reading: `sqlconn.ConnectPrimary` disregards a host that fails, or answers over a second after
another primary, and `watchPromotions` counts that comparison as proof that there is no later primary.

**Test.** The script is unchanged, and is listed as open again. It usually passes, so CI does not notice a return of the frequent case until it is listed as fixed.
